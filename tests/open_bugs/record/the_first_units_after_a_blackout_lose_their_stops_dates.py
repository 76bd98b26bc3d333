"""All hosts lose power, so every turbine latches a stop. The plant follows, on its UPS's warning.
The gateways stay up. Three of six hosts come back a few seconds before the others. All units end
up in the same cycle, and every stop must have its date (S6).

--control: all hosts come back together.
"""

import asyncio
import time

from _site import CONTROL, PLANT, CannotSetUp, need, run


async def case(site):
    await asyncio.sleep(2)
    await site.switch_off(*site.hosts)
    stopped_at = time.time()
    await asyncio.sleep(4)
    await site.warn_plant()
    await asyncio.sleep(2)
    early = [("host", number) for number in site.hosts_of(0)]
    site.switch_on(PLANT, *early)
    await asyncio.sleep(0 if CONTROL else 4)
    site.switch_on(*(host for host in site.hosts if host not in early))
    await need(site.is_whole, "the site to return")
    await asyncio.sleep(3)

    cycles = (await site.get(0, "/cycles"))["cycles"]
    stops = (await site.get(0, "/stops"))["stops"]
    off_s = {it["id"]: it["utc_ms"] and round(it["utc_ms"] / 1000 - stopped_at, 1) for it in stops}
    print("cycles:", cycles, "\nseconds from the hosts' loss:", off_s)
    if len(stops) < site.turbines or max(cycles) - min(cycles) > 200:
        raise CannotSetUp("a turbine did not stop, or the units stayed apart")
    wrong = [name for name, seconds in off_s.items() if seconds is None or abs(seconds) > 3]
    return wrong, f"{len(wrong)} of {len(stops)} stops have no date or a wrong one: {wrong}"


run(case, turbines=8, hosts=6)
