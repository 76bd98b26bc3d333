#!/usr/bin/env python3
"""The gateways are cut apart. Through each, an engineer locks a turbine in the name of somebody who has no account, and
the two names have one hash. The unlock of one must not remove the other's lock. With --control the hashes differ."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    luke = one | {"holder": "luke.watson97" if IS_CONTROL else "luke.watson98", "reason": "paperwork"}
    with site.cut(site.link(*site.gateways)):
        await site.saved(0, "/lock", one | {"holder": "finn.gray22", "reason": "divers"})
        await site.call(1, "/lock", luke)
        unlock = await site.call(1, "/unlock", luke)
        await asyncio.sleep(1)
    locks = (await site.row(0)).get("locks")
    return not locks, f"the other's unlock got {unlock['status']}, and the locks are {locks}"


run(main)
