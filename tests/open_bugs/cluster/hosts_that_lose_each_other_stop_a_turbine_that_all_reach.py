"""For three seconds the hosts cannot reach each other, while each still reaches the plant and the
gateways. No replica has failed, so no turbine should latch a stop.

--control: nothing is cut.
"""

import asyncio
import contextlib

from _site import IS_CONTROL, run


async def case(trial):
    site = trial.site
    await trial.row(0, lambda row: row["state"] in ("starting", "generating"), "a running turbine")
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.udp(site.hosts, site.hosts)):
        await asyncio.sleep(3)
    stops = [(await trial.settled(each)).get("stop") for each in (0, 1)]
    trial.demand(not any(stops), f"the turbines have latched {stops}")
    return f"no turbine stopped; they missed {await trial.missed_cycles()} cycles"


run(case, turbines=2, hosts=3)
