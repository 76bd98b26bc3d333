#!/usr/bin/env python3
"""A stopped farm of one turbine grows by two while the gateways do not hear the first turbine's unit, so both new turbines
wait. One new turbine's samples then stop for three seconds, and meanwhile the first unit is heard again. Nobody has given a new
turbine an order, so neither must be let start. With --control no samples are lost."""
import asyncio
import contextlib
from subprocess import DEVNULL

from lab import IS_CONTROL, PLANT, TIDAL, Site, need, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await site.saved(0, "/setpoints", {"turbines": "all", "run": False})
    has_begun, is_cut = asyncio.Event(), asyncio.Event()

    def ports_of(turbine):
        site.read_plan()
        return "{ " + ", ".join({one["address"].split(":")[1] for one in site.plan["units"][turbine]["replicas"]}) + " }"

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        has_begun.set()
        await is_cut.wait()
        await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    async def are_waiting():
        return all([(await site.row(turbine)).get("awaits_locks") for turbine in (1, 2)])

    async def are_let_go():
        return all("run" in row and not row.get("awaits_locks") for row in await site.rows())

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "3", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL, stderr=DEVNULL)
    await asyncio.wait_for(has_begun.wait(), 5)
    with contextlib.ExitStack() as later:
        with site.cut(site.udp(site.hosts, site.gateways) + " udp sport " + ports_of(0)):
            await asyncio.sleep(1)
            is_cut.set()
            await need(are_waiting, "the new units' cold starts", 10)
            await asyncio.sleep(1)
            if not IS_CONTROL:
                later.enter_context(site.cut(site.udp([PLANT], site.hosts) + " udp dport " + ports_of(2)))
            await asyncio.sleep(1)
        await asyncio.sleep(2)
    await need(are_let_go, "the new turbines' locks to be confirmed", 8)
    await asyncio.sleep(8)
    rows = await site.rows()
    return any(row["run"] for row in rows), "; ".join(f"turbine {row['turbine']} has run {row['run']}, {row['state']} at {row['power_w']} W" for row in rows)


run(main)
