#!/usr/bin/env python3
"""Only gateway 1 has been upgraded. Two programs, with tokens that the site token made, both number their keys from "1". One sets a
limit at turbine 0. The other stops turbine 1 and sets its limit. An operator starts that turbine under a lower limit, and the second
program repeats its call at the older gateway. That must not apply. With --control the first program has another key.
OLD_TIDAL names the previous release's program."""
import asyncio
import os
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, outcome, results, run

STOP = {"turbines": [1], "run": False, "power_limit_w": 400_000}


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = Path(os.environ["OLD_TIDAL"])
    site = await Site(folder, turbines=2, hosts=3).up()
    one, other = [(await site.call(0, "/tokens", {"name": name, "role": "operator"}))["answer"]["token"] for name in ("trader", "scada")]
    await site.terminate("g1")
    site.program = TIDAL
    site.start("g1")
    await need(site.is_whole, "the upgraded gateway")
    await asyncio.sleep(2)
    firsts = [await site.call(1, "/setpoints", {"turbines": [0], "power_limit_w": 300_000}, token=one, key="2" if IS_CONTROL else "1"),
              await site.call(1, "/setpoints", STOP, token=other, key="1")]
    if any(outcome(call) != "saved" for call in firsts):
        raise CannotSetUp("a first attempt was not saved")
    await asyncio.sleep(1)
    await site.saved(0, "/setpoints", {"turbines": [1], "run": True, "power_limit_w": 100_000})
    repeat = await site.call(0, "/setpoints", STOP, token=other, key="1")
    await asyncio.sleep(0.5)
    row = await site.row(1)
    return row["power_limit_w"] != 100_000, f"the repeat got {repeat['status']} {results(repeat)}; the limit is {row['power_limit_w']} W, and run is {row['run']}"


run(main)
