#!/usr/bin/env python3
"""A power cut takes all but one host, and the plant loses its disk. That host is cut off while the others
start, and is then connected again. The unit must cold-start, and have three replicas.
With --control the plant keeps its disk."""
import asyncio

from lab import IS_CONTROL, PLANT, PLANT_NODE, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(45)  # the site is stuck for about as long as it has run since its last setpoint
    rest = [one for one in site.address if one != "h2"]
    with site.cut(site.udp(["h2"], rest), site.udp(rest, ["h2"])):
        await site.kill(*rest)
        if not IS_CONTROL:
            site.write_disks({PLANT_NODE: {}})
        site.start(*rest)
        await asyncio.sleep(6)
    is_back = await until(site.is_whole, 20)
    row = await site.row(0)
    shown = {key: row.get(key) for key in ("state", "whole_replicas", "power_w", "age_ms")}
    seats = [(one.get("role"), one.get("clock_sure"), one.get("hold")) for one in row["replicas"]]
    return not is_back, f"with all three hosts up and connected: {shown}, replicas {seats}; the plant's meter gives {await site.mean_power_w(3):.0f} W"


run(main)
