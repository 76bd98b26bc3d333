#!/usr/bin/env python3
"""The bridge's gateway can reach only one host. The other gateway and every unit are well. For ten seconds an OPC UA
client writes a power limit, and reads it. The bridge must turn to the other gateway. With --control nothing is cut."""
import asyncio
import contextlib

from bridge import bridges_gateway, start_bridge
from lab import IS_CONTROL, Site, now, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    ask, _ = await start_bridge(site)
    first = bridges_gateway(site)
    writes, reads = [], []
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.udp([f"g{first}"], ["h1", "h2"]), site.udp(["h1", "h2"], [f"g{first}"])):
        await asyncio.sleep(3)
        began = now()
        while now() - began < 10:
            writes.append(await ask("write", "Turbine/0/PowerLimit", 100 + len(writes)))
            reads.append(await ask("read", "Turbine/0/PowerLimit"))
            await asyncio.sleep(0.5)
        site.tidal("set", "--turbine", 1, "--power", "100kW", "--dir", site.site)
    return "Good" not in writes, f"{len(writes)} writes got {set(writes)}, and the reads {set(reads)}; `tidal set` succeeded"


run(main)
