#!/usr/bin/env python3
"""A turbine is locked. One gateway is then cut off from the hosts and from the other gateway, through which the holder unlocks.
No gateway may list that lock afterwards. With --control only the gateways' link is cut."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    with site.cut(site.link(*site.gateways), *([] if IS_CONTROL else [site.udp(site.hosts, ["g1"])])):
        await site.saved(0, "/unlock", one)
        await asyncio.sleep(2)
        row = await site.row(0, gateway=1)
    return bool(row.get("locks")), f"after a saved unlock the turbine is {row['state']}, and its locks are {row.get('locks')}"


run(main)
