#!/usr/bin/env python3
"""An order to run is saved. Both gateways restart with their clocks an hour behind, and the first is upgraded. OLD_TIDAL names
the previous release's program. A program stops the turbine at the first as soon as it can. Both must list the same trail, with each entry once.
With --control the clocks are right."""
import asyncio
import os
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, outcome, run
from machine import Machine


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = old = Path(os.environ["OLD_TIDAL"])
    site = Site(folder, turbines=2, hosts=3)
    site.machines = {name: Machine(folder / "machines" / name, site.home(name) / "data") for name in site.gateways}
    await site.up()

    async def is_stopped():
        return outcome(await site.call(0, "/setpoints", {"turbines": [0], "run": False})) == "saved"

    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    await asyncio.sleep(1)
    await site.kill(*site.gateways)
    with site.skewed("wall", 0 if IS_CONTROL else -3600, *site.gateways):
        with site.skewed("sync", 0.1, *site.gateways):
            site.program = TIDAL
            site.start("g0")
            await need(is_stopped, "the stop")
        site.program = old
        site.start("g1")
        await need(lambda: site.get(1, "/audit"), "the older gateway")
        await asyncio.sleep(3)
        trails = [[(one["id"], one["action"], one["outcome"]) for one in (await site.get(gateway, "/audit"))["entries"]] for gateway in (0, 1)]
    return trails[0] != trails[1], f"the entries are {'the same' if sorted(trails[0]) == sorted(trails[1]) else 'not the same'}; newest first: {trails}"


run(main)
