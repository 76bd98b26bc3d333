#!/usr/bin/env python3
"""A gateway's wall clock is an hour ahead for a second, and is then right for good. Later both gateways restart, on disks whose
syncs take 0.1 s, and a program stops a turbine as soon as it can. The trail must list that stop after the earlier order to run.
With --control no clock is ever wrong. With --behind the clocks are instead an hour behind from the restart on."""
import asyncio
import sys

from lab import IS_CONTROL, Site, need, outcome, run

ERROR_S = 0 if IS_CONTROL else 3600
AHEAD_S, BEHIND_S = (0, ERROR_S) if "--behind" in sys.argv else (ERROR_S, 0)


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()

    async def is_stopped():
        return outcome(await site.call(0, "/setpoints", {"turbines": [0], "run": False})) == "saved"

    with site.skewed("wall", AHEAD_S, "g1"):
        await asyncio.sleep(1)
    await asyncio.sleep(1)
    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(1)
    await site.kill(*site.gateways)
    with site.skewed("wall", -BEHIND_S, *site.gateways):
        with site.skewed("sync", 0.1, *site.gateways):
            site.start(*site.gateways)
            await need(is_stopped, "the stop")
        await need(site.is_whole, "the gateways")
        trails = [[one["after"]["run"] for one in reversed((await site.get(gateway, "/audit?turbine=0&outcome=saved"))["entries"])] for gateway in (0, 1)]
    return any(trail != [True, False] for trail in trails), f"run is {(await site.row(0))['run']}; oldest first, the trails have it set to {trails}"


run(main)
