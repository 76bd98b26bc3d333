"""The plant comes back with an empty disk, and two replicas of turbine 1 restart meanwhile. That
unit's cycles leap by an hour, and the others' do not. Its stop must be dated rightly or not at all
(S6), and its history must have its events (A5).

--control: no replica restarts.
"""

import asyncio
import signal
import time

from _site import CONTROL, PLANT, CannotSetUp, need, run, saved, send_signal


async def replace_the_plants_disk(site):
    await site.shut_down(PLANT)
    site.write_disks({PLANT: {}})
    if not CONTROL:
        send_signal(site.running(("turbine", 1, 0), ("turbine", 1, 1)), signal.SIGKILL)
    await asyncio.sleep(0.5)
    site.switch_on(PLANT)
    await asyncio.sleep(1)
    await need(site.is_whole, "the plant to return")
    print("cycles:", (await site.get(0, "/cycles"))["cycles"])


async def case(site):
    await replace_the_plants_disk(site)
    await saved(site, 0, "/restart", {"turbines": "all"})
    await saved(site, 0, "/setpoints", {"turbines": [1], "power_limit_w": 123_000})
    await asyncio.sleep(4)
    stops = [stop for stop in (await site.get(0, "/stops"))["stops"] if stop["turbine"] == 1]
    if not stops:
        raise CannotSetUp("turbine 1 has no stop")
    utc_ms = stops[0]["utc_ms"]
    ahead_s = None if utc_ms is None else round(utc_ms / 1000 - time.time())
    events = (await site.get(0, "/turbines/1/history?last_s=600&points=5"))["events"]
    has_limit = any(event.get("power_limit_w") == 123_000 for event in events)
    return abs(ahead_s or 0) > 60 or not has_limit, (
        f"turbine 1's stop is dated {ahead_s} s from now, and its last ten minutes have "
        f"the events {[event['kind'] for event in events]}"
    )


run(case, turbines=4)
