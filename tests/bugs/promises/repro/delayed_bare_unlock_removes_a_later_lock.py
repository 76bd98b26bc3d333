#!/usr/bin/env python3
"""An unlock over HTTP without `known_stops` is held up in the network. Its holder unlocks at the other gateway, and locks the
turbine again. Then the first request arrives. The later lock must stay. With --control the request has `known_stops`."""
import asyncio

from lab import IS_CONTROL, Site, outcome, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(1, "/lock", one | {"reason": "oil"})
    await asyncio.sleep(0.3)
    known = {"known_stops": (await site.get(0, "/cycles"))["known_stops"]}
    with site.cut(f"ip daddr {site.address['g0']} tcp dport 8080"):
        held = asyncio.create_task(site.call(0, "/unlock", one | (known if IS_CONTROL else {})))
        await asyncio.sleep(0.3)
        await site.saved(1, "/unlock", one)
        await site.saved(1, "/lock", one | {"reason": "divers"})
        await asyncio.sleep(0.3)
    said = outcome(await held)
    await asyncio.sleep(0.5)
    locks = (await site.get(1, "/locks"))["locks"]
    return not locks, f"the first unlock was {said} when it arrived, and the locks are {locks}"


run(main)
