"""Both gateways see a trip that the plant's disk then loses. Gateway 1 is down by then. Gateway 0
switches the turbine off, and an operator, having looked, restarts it and orders it to run. When
gateway 1 returns, it must not undo that saved order (P3, P16).

--control: gateway 1 is up until the turbine has been switched off.
"""

import asyncio

from _real import brief, is_running, lost_trip, real_turbine
from _site import IS_CONTROL, run, say


async def case(trial):
    site, second = trial.site, trial.site.gateways[1]
    async with real_turbine(trial) as device:
        async with lost_trip(trial, device):
            if not IS_CONTROL:
                await site.switch_off(second)
        await asyncio.sleep(8)
        say("on the old disk:", brief(await site.row(0)))
        if IS_CONTROL:
            await site.switch_off(second)
        say(await trial.tidal("restart", "--turbine", 0))
        await trial.set(0, gateway=0, run=True)
        await trial.row(0, is_running, "a start", 0)
        await asyncio.sleep(5)
        say("before its return:", brief(await site.row(0)))
        site.switch_on(second)
        await asyncio.sleep(6)
        row = await site.row(0)
        say(str(await site.get(1, "/audit?limit=1"))[:600])
        trial.demand(row["run"], f"gateway 1 switched a sound turbine off: {brief(row)}")


run(case, turbines=1, hosts=3)
