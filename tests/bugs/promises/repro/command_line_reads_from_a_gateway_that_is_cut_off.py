#!/usr/bin/env python3
"""Gateway 0 is cut from the hosts and from gateway 1, and still answers its clients. An export limit is set at gateway 1.
The command line must turn to the gateway that hears the units. With --control nothing is cut."""
import asyncio
import contextlib
import json
import subprocess

from lab import IS_CONTROL, TIDAL, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()

    def tidal(*words):
        return subprocess.run([TIDAL, *words, "--dir", site.site], capture_output=True, text=True)

    rules = [site.udp(["g0"], site.hosts), site.udp(site.hosts, ["g0"]), site.link("g0", "g1")]
    with contextlib.nullcontext() if IS_CONTROL else site.cut(*rules):
        await asyncio.sleep(2)
        await site.call(1, "/export-limit", {"limit_w": 800_000})
        await asyncio.sleep(1)
        states = [row["state"] for row in json.loads(tidal("status", "--json").stdout)["turbines"]]
        orders = [tidal("export-limit", "100kW") for _ in range(5)]
        limit = (await site.get(1, "/export-limit"))["limit_w"]
    return "unheard" in states or limit != 100_000, (
        f"`tidal status` shows {states}; five times `tidal export-limit 100kW` exits with {[one.returncode for one in orders]}, "
        f"last saying {(orders[-1].stdout + orders[-1].stderr).splitlines()[0]!r}; the limit is {limit} W")


run(main)
