"""After a power cut, host 0 is late, and host 1 restarts meanwhile. No disk is lost. The cycles of
the units on both hosts leap a second hour, and the others' do not. Each stop must be dated rightly
or not at all (S6), and each turbine's history must have its events (A5).

--control: host 1 does not restart.
"""

import asyncio
import time

from _site import CONTROL, need, run, saved

LATE, RESTARTED = ("host", 0), ("host", 1)


async def case(site):
    await site.switch_off()
    site.switch_on(*(machine for machine in site.addresses if machine != LATE))
    await asyncio.sleep(5)
    if not CONTROL:
        await site.shut_down(RESTARTED)
        site.switch_on(RESTARTED)
    await asyncio.sleep(1)
    site.switch_on(LATE)
    await need(site.is_whole, "the site to return")
    print("cycles:", (await site.get(0, "/cycles"))["cycles"])
    await saved(site, 0, "/restart", {"turbines": "all"})
    await asyncio.sleep(4)
    await saved(site, 0, "/setpoints", {"turbines": "all", "power_limit_w": 123_000})
    await asyncio.sleep(4)

    stops = [stop for stop in (await site.get(0, "/stops"))["stops"] if stop["utc_ms"]]
    off_s = {stop["id"]: round(stop["utc_ms"] / 1000 - time.time()) for stop in stops}
    misdated = {name: seconds for name, seconds in off_s.items() if abs(seconds) > 60}
    lacking = []
    for turbine in range(site.turbines):
        history = await site.get(0, f"/turbines/{turbine}/history?last_s=600&points=5")
        if not any(event.get("power_limit_w") == 123_000 for event in history["events"]):
            lacking.append(turbine)
    return misdated or lacking, (
        f"the stops {misdated} are dated so many seconds from now, and the last ten minutes of "
        f"turbines {lacking} lack their new limit"
    )


run(case, turbines=8, hosts=4)
