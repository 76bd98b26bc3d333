#!/usr/bin/env python3
"""A farm of two turbines has an export limit, and the gateways lose their disks. It grows to four, and the new turbines rightly wait, as
nobody knows how far the shares must be lowered. Their plant then stalls for 0.3 s. They must still wait, and the farm keep to its limit.
With --control nothing stalls."""
import asyncio
import signal
from pathlib import Path
from subprocess import DEVNULL

from lab import IS_CONTROL, PLANT, TIDAL, CannotSetUp, Site, need, run, send

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"
LIMIT_W = 400_000


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await site.saved(0, "/export-limit", {"limit_w": LIMIT_W})
    await site.kill(*site.gateways)
    site.write_disks({("gateway", 0): {}, ("gateway", 1): {}})
    site.start(*site.gateways)
    await need(site.is_whole, "the gateways")

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    grow = await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "4", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL)
    await grow.wait()
    await asyncio.sleep(3)
    if [row["state"] for row in (await site.rows())[2:]] != ["awaiting_locks"] * 2:
        raise CannotSetUp("the new turbines do not wait")
    if not IS_CONTROL:
        plant = [pid for pid in site.children(PLANT) if "stage" in Path(f"/proc/{pid}/cmdline").read_text()]
        await site.freeze(plant)
        await asyncio.sleep(0.3)
        send(plant, signal.SIGCONT)
    await asyncio.sleep(35)
    rows = await site.rows()
    total_w = sum(row["power_w"] for row in rows)
    return total_w > 1.05 * LIMIT_W, f"under a limit of {LIMIT_W} W the farm gives {total_w} W: {[(row['state'], row['power_w']) for row in rows]}"


run(main)
