#!/usr/bin/env python3
"""One host of three loses power, on an Ethernet with the kernel's default settings. Its turbine must run on for the next 70 s, in which the
other machines forget the host's hardware address. With --zone a zone of three hosts does. With --control only the processes are killed."""
import asyncio
import sys

from lab import IS_CONTROL, now, run, until
from lan import Lan


async def main(folder):
    is_zone = "--zone" in sys.argv
    site = await (Lan(folder, turbines=6, hosts=9, zones=3) if is_zone else Lan(folder, turbines=1, hosts=3)).up()
    await asyncio.sleep(2)
    await (site.kill if IS_CONTROL else site.power_off)(*(["h0", "h3", "h6"] if is_zone else ["h1"]))
    began = now()

    async def stopped():
        return [row["turbine"] for row in await site.rows() if row["state"] == "safe_stop"]

    turbines = await until(stopped, 70, 1)
    missed = [row.get("missed_cycles") for row in await site.rows()]
    return bool(turbines), f"after {now() - began:.0f} s, latched stops at {turbines}; missed cycles {missed}; sends refused {site.refused_sends()}"


run(main)
