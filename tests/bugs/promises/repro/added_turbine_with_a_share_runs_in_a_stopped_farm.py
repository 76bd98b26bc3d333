#!/usr/bin/env python3
"""A farm of one turbine has an export limit and is stopped. It grows while the gateways do not hear that turbine's unit. The
hosts and the plant then lose power. Nobody has given the new turbine an order, so it must not be let start. With --control
the farm has no export limit."""
import asyncio
from subprocess import DEVNULL

from lab import IS_CONTROL, PLANT, TIDAL, Site, need, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    if not IS_CONTROL:
        await site.saved(0, "/export-limit", {"limit_w": 300_000})
    await site.saved(0, "/setpoints", {"turbines": "all", "run": False})
    has_begun, is_cut = asyncio.Event(), asyncio.Event()

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        has_begun.set()
        await is_cut.wait()
        await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    async def is_waiting():
        return (await site.row(1)).get("awaits_locks")

    async def is_let_go():
        row = await site.row(1)
        return "run" in row and not row.get("awaits_locks") and row

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "2", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL, stderr=DEVNULL)
    await asyncio.wait_for(has_begun.wait(), 5)
    ports = ", ".join({one["address"].split(":")[1] for one in site.plan["units"][0]["replicas"]})
    with site.cut(site.udp(site.hosts, site.gateways) + f" udp sport {{ {ports} }}"):
        await asyncio.sleep(1)
        is_cut.set()
        await need(is_waiting, "the new unit's cold start", 10)
        await asyncio.sleep(1)
        await site.kill(*site.hosts, PLANT)
        await asyncio.sleep(1)
        site.start(*site.hosts, PLANT)
    await need(is_let_go, "the new turbine's locks to be confirmed", 8)
    await asyncio.sleep(8)
    row = await site.row(1)
    return row["run"], f"the new turbine's order to run is {row['run']}, and it is {row['state']} at {row['power_w']} W, in revision {row['revision']}"


run(main)
