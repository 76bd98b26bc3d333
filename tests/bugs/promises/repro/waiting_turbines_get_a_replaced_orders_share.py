#!/usr/bin/env python3
"""A farm of two turbines has had a high export limit and now has a low one. Both gateways go back to ledgers from between the two. The farm
grows by two turbines on three new hosts, which rightly wait. After a power cut the old hosts boot 6 s later than the rest. The new turbines
must still wait, and the farm keep to its limit. With --control all boot together."""
import asyncio
from subprocess import DEVNULL

from lab import IS_CONTROL, PLANT, TIDAL, CannotSetUp, Site, need, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"
LIMIT_W = 400_000


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await site.saved(0, "/export-limit", {"limit_w": 900_000})
    await asyncio.sleep(1)
    ledgers = await site.copy_disks(("gateway", 0), ("gateway", 1))
    await site.saved(0, "/export-limit", {"limit_w": LIMIT_W})
    await site.kill(*site.gateways)
    site.write_disks(ledgers)
    site.start(*site.gateways)
    await need(site.is_whole, "the gateways")

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    added = {f"h{n}": f"127.9.1.{n + 1}" for n in (3, 4, 5)}
    site.address |= added
    words = ["grow", "--turbines", "4", "--hosts", *added.values(), "--dir", site.site, "--reload", RELOAD]
    await (await asyncio.create_subprocess_exec(TIDAL, *words, stdout=DEVNULL)).wait()
    await asyncio.sleep(3)
    if [row["state"] for row in (await site.rows())[2:]] != ["awaiting_locks"] * 2:
        raise CannotSetUp("the new turbines do not wait")
    site.read_plan()
    late = {f"h{host}" for unit in site.plan["units"][:2] for host in unit["hosts"]}
    await site.kill()
    site.start(*(name for name in site.address if name not in late))
    await asyncio.sleep(0 if IS_CONTROL else 6)
    site.start(*late)
    await asyncio.sleep(35)
    rows = await site.rows()
    total_w = sum(row["power_w"] for row in rows)
    return total_w > 1.05 * LIMIT_W, f"under a limit of {LIMIT_W} W the farm gives {total_w} W: {[(row['state'], row['power_w']) for row in rows]}"


run(main)
