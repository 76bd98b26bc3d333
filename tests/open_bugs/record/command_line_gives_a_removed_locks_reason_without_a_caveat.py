"""Gateway 0 is cut off from gateway 1, and misses its unit's reports for a moment. Meanwhile Olga
removes her lock for an oil change at gateway 1, and locks for divers. `tidal locks` must give the
new reason, or say that the old one may be outdated, as gateway 0's own answer does. With --control
the gateways stay in touch."""

import asyncio

from _clients import tidal
from _site import CONTROL, run, saved


async def case(site):
    olga = {"turbines": [0], "holder": "olga"}
    await saved(site, 1, "/lock", olga | {"reason": "oil change"})
    before = await tidal(site, "locks")
    with site.cut(*([] if CONTROL else [site.link(*site.gateways)])):
        await asyncio.sleep(3)
        with site.cut(site.udp(site.hosts, site.gateways[:1])):
            known = (await site.get(1, "/cycles"))["known_stops"][:1]
            await saved(site, 1, "/unlock", olga | {"reason": "done", "known_stops": known})
            await saved(site, 1, "/lock", olga | {"reason": "DIVERS IN THE WATER"})
        await asyncio.sleep(3)
        print(await site.get(0, "/locks"))
        after = await tidal(site, "locks")
    return after == before, f"tidal locks exits with {after[0]}: {after[1]!r}"


run(case)
