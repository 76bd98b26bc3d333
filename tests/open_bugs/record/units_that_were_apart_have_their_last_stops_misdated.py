"""Half the units are an hour ahead, since host 1 restarted while host 0 was late after a power cut.
All hosts then lose power, so every turbine latches a stop, and the plant follows on its UPS's
warning. The gateways stay up. The return brings the units together again. Each stop must be dated
rightly or not at all (S6).

--control: host 1 does not restart, so the units are never apart.
"""

import asyncio
import time

from _site import CONTROL, PLANT, CannotSetUp, need, run, saved

LATE, RESTARTED = ("host", 0), ("host", 1)


async def spread(site):
    await need(site.is_whole, "the site to return")
    cycles = (await site.get(0, "/cycles"))["cycles"]
    print("cycles:", cycles)
    return max(cycles) - min(cycles)


async def case(site):
    await site.switch_off()
    site.switch_on(*(machine for machine in site.addresses if machine != LATE))
    await asyncio.sleep(5)
    if not CONTROL:
        await site.shut_down(RESTARTED)
        site.switch_on(RESTARTED)
    await asyncio.sleep(1)
    site.switch_on(LATE)
    if await spread(site) < 200 and not CONTROL:
        raise CannotSetUp("the units are not apart")
    await saved(site, 0, "/restart", {"turbines": "all"})
    await asyncio.sleep(3)
    earlier = {stop["id"] for stop in (await site.get(0, "/stops"))["stops"]}

    await site.switch_off(*site.hosts)
    stopped_at = time.time()
    await asyncio.sleep(4)
    await site.warn_plant()
    site.switch_on(PLANT, *site.hosts)
    await spread(site)
    await asyncio.sleep(3)

    stops = [it for it in (await site.get(0, "/stops"))["stops"] if it["id"] not in earlier]
    if len(stops) < site.turbines:
        raise CannotSetUp("a turbine did not stop")
    off_s = {it["id"]: round(it["utc_ms"] / 1000 - stopped_at) for it in stops if it["utc_ms"]}
    misdated = {name: seconds for name, seconds in off_s.items() if abs(seconds) > 60}
    return misdated, f"the stops {misdated} are dated so many seconds from when they latched"


run(case, turbines=8, hosts=4)
