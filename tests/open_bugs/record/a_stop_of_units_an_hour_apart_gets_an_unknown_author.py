"""One unit's cycles are an hour ahead, as the plant lost its disk while two of its replicas
restarted. All turbines are stopped by one order, and a gateway restarts. The trail has that order,
and so must not report a stop by an unknown author (C5).

--control: no replica restarts.
"""

import asyncio
import signal

from _site import CONTROL, PLANT, need, run, saved, send_signal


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
    await asyncio.sleep(3)
    await saved(site, 0, "/setpoints", {"turbines": "all", "run": False})
    await asyncio.sleep(1)
    await site.shut_down(("gateway", 0))
    site.switch_on(("gateway", 0))
    await need(site.is_whole, "the gateway to return")
    await asyncio.sleep(5)
    trail = (await site.get(0, "/audit"))["entries"]
    told = [(each["action"], each["who"], each["turbines"]) for each in trail if "turbines" in each]
    return any(action == "stop.found" for action, *_ in told), f"the trail has {told}"


run(case, turbines=4)
