#!/usr/bin/env python3
"""Each gateway reaches only three of the six hosts, so each of two turbines is reached by one gateway. One `tidal lock` names both.
It must lock both, as `tidal set` changes both. With --control gateway 1 has all its links."""
import asyncio
import subprocess

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=6).up()
    first, second = ([f"h{n}" for n in unit["hosts"]] for unit in site.plan["units"])
    if set(first) & set(second):
        raise CannotSetUp("the units share a host")

    def both_ways(hosts, gateway):
        return [site.udp(hosts, [gateway]), site.udp([gateway], hosts)]

    def tidal(*words):
        done = subprocess.run([TIDAL, *words, "--all", "--dir", site.site], capture_output=True, text=True)
        return done.returncode, (done.stdout + done.stderr).split("\n")[:2]

    with site.cut(*both_ways(second, "g0"), *([] if IS_CONTROL else both_ways(first, "g1"))):
        await asyncio.sleep(2)
        said = [tidal("set", "--power", "100kW"), *(tidal("lock", "--reason", "divers") for _ in range(2))]
        await asyncio.sleep(1)
        runs = [(await site.row(turbine, turbine))["run"] for turbine in (0, 1)]
    return any(runs), f"set, lock and lock gave {said}. Then run is {runs}"


run(main)
