"""Gateway 0 is cut off from the hosts, which then all restart with their disks. A keyed
order to stop the turbines and lower their limit gets no answer at gateway 0, so 0.15 s later the
client repeats it at gateway 1, which hears every unit. No cycle has gone back, and the order has
not expired, so the stop must be taken (O9).

--control: the hosts do not restart.
"""

import asyncio

from _site import CONTROL, need, results, run, saved

ORDER = {"turbines": "all", "run": False, "power_limit_w": 100_000}


async def case(site):
    async def is_served():
        rows = await site.rows(1)
        return rows and all(row["whole_replicas"] == 3 for row in rows)

    away = site.gateways[:1]
    with site.cut(site.udp(site.hosts, away), site.udp(away, site.hosts)):
        if not CONTROL:
            await site.switch_off(*site.hosts)
            await asyncio.sleep(1)
            site.switch_on(*site.hosts)
            await need(is_served, "the units to return")
        await asyncio.sleep(2)
        first = asyncio.ensure_future(site.call(0, "/setpoints", ORDER, key="stop"))
        await asyncio.sleep(0.15)
        second = await site.call(1, "/setpoints", ORDER, key="stop")
        await first
    await need(site.is_whole, "the gateway to return")
    third = await site.call(1, "/setpoints", ORDER, key="stop")
    await asyncio.sleep(1)
    answers = [
        {(one["outcome"], one.get("reason")) for one in results(call)} for call in (second, third)
    ]
    running = [row["turbine"] for row in await site.rows(1) if row["run"]]
    await saved(site, 1, "/setpoints", ORDER, key="another")
    return running, f"the repeats got {answers}, and turbines {running} are still told to run"


run(case)
