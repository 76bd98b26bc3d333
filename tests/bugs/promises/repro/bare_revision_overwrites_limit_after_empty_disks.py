#!/usr/bin/env python3
"""An operator sees revision 3. Every replica and the plant then lose their disks, and a limit is saved
as revision 1. The operator's own limit names revision 3, and must not overwrite it.
With --control it names the generation too."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, outcome, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    for watts in (410_000, 420_000, 430_000):
        seen = (await site.saved(0, "/setpoints", one | {"power_limit_w": watts}))["answer"]["results"][0]
    await site.kill(*site.hosts, PLANT)
    site.write_disks({node: {} for node in site.nodes_on(*site.hosts, PLANT)})
    site.start(*site.hosts, PLANT)

    async def is_new():
        row = await site.row(0)
        return row.get("revision") == 0 and row["state"] in ("starting", "generating")

    await need(is_new, "a cold start")
    await site.saved(1, "/setpoints", one | {"power_limit_w": 50_000})
    await asyncio.sleep(0.3)
    condition = {"if_revision": seen["revision"]} | ({"if_generation": seen["generation"]} if IS_CONTROL else {})
    said = outcome(await site.call(0, "/setpoints", one | condition | {"power_limit_w": 450_000}))
    return said == "saved", f"the operator's limit was {said}"


run(main)
