#!/usr/bin/env python3
"""One turbine's controllers are paused, so an export order waits 3 s for it. An OPC UA client sets a limit with a ramp, and 1.5 s
later an operator sets another limit. BadInvalidState says that the first was not applied. With --control no controller is paused."""
import asyncio

from bridge import start_bridge
from lab import IS_CONTROL, Site, run


async def main(folder):
    site = await Site(folder, turbines=4, hosts=3).up()
    ask, _ = await start_bridge(site)
    if not IS_CONTROL:
        await site.freeze(site.pids((3, 0), (3, 1), (3, 2)))
    await asyncio.sleep(2)
    first = asyncio.create_task(ask("call", "Farm", "SetExportLimit", 0.4, 0.06))
    await asyncio.sleep(1.5)
    share = (await site.row(0)).get("export_share_w")
    await site.call(0, "/export-limit", {"limit_w": 1_000_000})
    answer, ramp = await first, (await site.get(0, "/export-limit"))["ramp_w_s"]
    is_applied = share is not None or ramp == 1000
    return is_applied and answer not in ("Good", "Uncertain", "BadTimeout"), f"it got {answer}; turbine 0 had saved the share {share}, and the ramp is still {ramp} W/s"


run(main)
