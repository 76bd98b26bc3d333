#!/usr/bin/env python3
"""Only gateway 1 has been upgraded. Two programs, with tokens that the site token made, both number their keys from "1". One sets a
limit at the older gateway. The other stops turbine 1 and sets its limit at the newer. An operator starts that turbine under a lower
limit, and the second program repeats its call at the older gateway. It must not apply twice. With --control the first program has
another key. OLD_TIDAL names the previous release's program."""
import asyncio
import os
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, outcome, results, run


async def main(folder, by_site_token=False):
    lab.TIDAL = Path(os.environ.get("OLD_TIDAL", ""))
    if not lab.TIDAL.is_file():
        raise CannotSetUp("needs OLD_TIDAL")
    site = await Site(folder, turbines=2, hosts=3).up()
    tokens = {name: (await site.call(0, "/tokens", {"name": name, "role": "operator"}))["answer"]["token"] for name in ("trader", "scada")}

    def stop_at(gateway):
        return site.call(gateway, "/setpoints", {"turbines": [1], "run": False, "power_limit_w": 400_000}, token=tokens["scada"], key="1")

    await site.terminate("g1")
    site.program = TIDAL
    site.start("g1")
    await need(site.is_whole, "the upgraded gateway")
    await asyncio.sleep(2)
    key = "2" if IS_CONTROL else "1"
    limit = {"turbines": [0], "power_limit_w": 300_000}
    firsts = [] if by_site_token else [await site.call(0, "/setpoints", limit, token=tokens["trader"], key=key)]
    await asyncio.sleep(0.5)
    firsts.append(await stop_at(1))
    if by_site_token:
        firsts.append(await site.call(1, "/setpoints", limit, key=key))
    if {outcome(call) for call in firsts} != {"saved"}:
        raise CannotSetUp("the limit or the stop was not saved")
    await asyncio.sleep(1)
    await site.saved(0, "/setpoints", {"turbines": [1], "run": True, "power_limit_w": 100_000})
    repeat = await stop_at(0)
    await asyncio.sleep(0.5)
    limit_w = (await site.row(1))["power_limit_w"]
    return limit_w != 100_000, f"the repeat got {repeat['status']} {results(repeat)}, and the limit is {limit_w} W"


if __name__ == "__main__":
    run(main)
