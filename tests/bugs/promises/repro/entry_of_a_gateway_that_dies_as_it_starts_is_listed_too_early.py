#!/usr/bin/env python3
"""An order to run is saved. Both gateways restart with their clocks an hour behind, the first on a disk whose syncs take 2 s. A program
stops the turbine there, and that gateway dies before it has read its disk. If the trail has the stop, it must list it after the order
to run. With --control the clocks are right."""
import asyncio

from lab import IS_CONTROL, Site, need, outcome, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()

    async def is_stopped():
        return outcome(await site.call(0, "/setpoints", {"turbines": [0], "run": False})) == "saved"

    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(1)
    await site.kill(*site.gateways)
    with site.skewed("wall", 0 if IS_CONTROL else -3600, *site.gateways):
        with site.skewed("sync", 2, "g0"):
            site.start("g0")
            await need(is_stopped, "the stop")
            site.start("g1")
            await asyncio.sleep(1.5)
            await site.kill("g0")
        site.start("g0")
        await need(site.is_whole, "the gateways")
        trail = [one["after"]["run"] for one in reversed((await site.get(1, "/audit?turbine=0&outcome=saved"))["entries"])]
    return trail[0] is False, f"run is {(await site.row(0))['run']}; oldest first, the trail has it set to {trail}"


run(main)
