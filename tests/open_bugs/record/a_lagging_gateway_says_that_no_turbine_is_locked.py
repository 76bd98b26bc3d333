"""Gateway 0 misses the hosts' frames for a moment. A lock is saved and confirmed at gateway 1. Over
one report period (0.11 s) after that answer, gateway 0 must list it, or name the turbine as
unknown (L1). With --control nothing is cut."""

import asyncio

from _clients import tidal
from _site import CONTROL, now, run, saved


async def case(site):
    wrong = 0
    for attempt in range(4):
        with site.cut(*([] if CONTROL else [site.udp(site.hosts, [site.gateways[0]])])):
            lock = await saved(site, 1, "/lock", {"turbines": [0], "reason": "divers"})
            await asyncio.sleep(0.11)
            listed, printed = await site.get(0, "/locks"), await tidal(site, "locks")
        print(f"{now() - lock['got']:.2f} s after the answer: {listed}; tidal locks: {printed}")
        wrong += listed.get("locks") == [] and listed.get("unknown") == []
        await asyncio.sleep(0.5)
        await saved(
            site,
            1,
            "/unlock",
            {"turbines": [0], "known_stops": (await site.get(1, "/cycles"))["known_stops"][:1]},
        )
        await asyncio.sleep(1.03)
    return wrong, f"{wrong} of 4 lists had neither a confirmed lock nor `unknown`"


run(case)
