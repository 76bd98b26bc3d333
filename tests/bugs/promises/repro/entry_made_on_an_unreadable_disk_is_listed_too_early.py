#!/usr/bin/env python3
"""An order to run is saved. Both gateways die, and their clocks go back an hour. The first starts alone and cannot read its trail. A
program stops the turbine there, the second starts, and the first dies. If the trail has the stop, it must list it after the order to
run. With --control the clocks are right."""
import asyncio

from lab import IS_CONTROL, Site, need, outcome, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()
    file = site.disk(("gateway", 0)) / "audit.db"

    async def is_stopped():
        return outcome(await site.call(0, "/setpoints", {"turbines": [0], "run": False})) == "saved"

    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(1)
    await site.kill(*site.gateways)
    away = file.rename(folder / "away")
    file.mkdir()
    with site.skewed("wall", 0 if IS_CONTROL else -3600, *site.gateways):
        site.start("g0")
        await need(is_stopped, "the stop")
        site.start("g1")
        await asyncio.sleep(2)
        await site.kill("g0")
        file.rmdir()
        away.rename(file)
        site.start("g0")
        await need(site.is_whole, "the gateways")
        trail = [one["after"]["run"] for one in reversed((await site.get(1, "/audit?turbine=0&outcome=saved"))["entries"])]
    return trail[0] is False, f"oldest first, the trail has run set to {trail}"


run(main)
