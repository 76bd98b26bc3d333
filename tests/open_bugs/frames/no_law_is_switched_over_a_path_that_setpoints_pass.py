"""The gateways' frames take 300 ms to the hosts. Setpoints are saved. A switch of law must be made
too, or else fail without blaming the sound replicas. In the control they take 200 ms."""

import asyncio

from _faults import slow_path
from _site import CannotSetUp, new_site, run_case


async def case(control):
    site = await new_site(turbines=1).up()
    with slow_path(site, site.gateways, site.hosts, 200 if control else 300):
        await asyncio.sleep(3)
        limit = await site.call(0, "/setpoints", {"turbines": [0], "power_limit_w": 100_000})
        if limit["status"] != 200:
            raise CannotSetUp(f"a limit got {limit['answer']}")
        switch = await site.call(0, "/laws/switch", {"turbines": [0], "law": "storm_control"})
    answer = switch["answer"]
    is_blamed = any(one["reason"] in ("not_ready", "not_whole") for one in answer["setbacks"])
    return is_blamed, f"a limit is saved, and a switch gets {switch['status']}: {answer['detail']}"


run_case(case)
