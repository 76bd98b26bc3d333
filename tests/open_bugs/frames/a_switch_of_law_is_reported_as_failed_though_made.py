"""The hosts' frames take 390 ms to the gateways, over which setpoints are still saved. An engineer
switches a turbine's law. If the answer is that the unit did not switch, it must not have.

--control: they take 300 ms.
"""

import asyncio

from _faults import slow_path
from _site import new_site, run_case


async def case(control):
    site = await new_site().up()
    for law in "storm_control", "pitch_and_brake", "storm_control":
        with slow_path(site, site.hosts, site.gateways, 300 if control else 390):
            await asyncio.sleep(1.5)
            call = await site.call(0, "/laws/switch", {"turbines": [0], "law": law})
        await asyncio.sleep(1)
        if call["status"] != 200 and (await site.row(0))["law"] == law:
            [setback] = call["answer"]["setbacks"]
            answer = f"{call['status']} with {setback['reason']}: {call['answer']['detail']}"
            return True, f"the turbine has switched to {law}, but the answer was {answer}"
    return False, "each answer was true"


run_case(case)
