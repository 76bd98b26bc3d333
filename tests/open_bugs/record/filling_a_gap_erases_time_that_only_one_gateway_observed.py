#!/usr/bin/env python3
"""E2, E3: a gateway that fills a gap in its energy records erases what only it had observed.

Gateway 1 hears no turbine for 8 s, in which one is locked and unlocked. Gateway 0 reports that time
and its loss. With all well again, gateway 0 is killed, and is back 12 s later.
With --control gateway 1 hears all along."""
import asyncio
import contextlib
import time

from _site import CONTROL, CannotSetUp, need, run, saved


async def figures(site, gateway):
    report = (await saved(site, gateway, "/report?turbine=0"))["answer"]
    maintenance_s = report["time_s"]["scheduled_maintenance"]
    return maintenance_s, report["lost_kwh"]["lock"], report["availability"]


async def case(site):
    if (left_s := -time.time() % 600) < 30:  # it must all fall into one ten-minute period
        await asyncio.sleep(left_s + 1)
    first, second = site.gateways
    with contextlib.nullcontext() if CONTROL else site.cut(site.udp(site.hosts, [second])):
        await asyncio.sleep(0.5)
        await saved(site, 0, "/lock", {"turbines": [0], "reason": "inspection"})
        await asyncio.sleep(7)
        known = (await site.get(0, "/cycles"))["known_stops"][:1]
        await saved(site, 0, "/unlock", {"turbines": [0], "known_stops": known})
        await asyncio.sleep(0.5)
    await need(site.is_whole, "the link to heal")
    await asyncio.sleep(2)
    before = await figures(site, 0)
    if before[0] < 6:
        raise CannotSetUp(f"gateway 0 did not observe the lock: {before}")

    await site.switch_off(first)
    await asyncio.sleep(12)
    site.switch_on(first)
    await need(site.is_whole, "gateway 0 to return")
    await asyncio.sleep(2)
    after = [await figures(site, gateway) for gateway in (0, 1)]
    return any(each[0] < before[0] - 1 for each in after), (
        f"(seconds locked, kWh lost, availability) was {before} at gateway 0; "
        f"after its restart it is {after[0]} there, and {after[1]} at gateway 1"
    )


run(case)
