"""No write succeeds at an idle spare, so it can take nothing over. The status or an alarm must say
so (S4).

--control: the spare is switched off instead.
"""

import asyncio

from _site import IS_CONTROL, run

SPARE = "host", 3


async def case(trial):
    site = trial.site
    await asyncio.sleep(2)
    if IS_CONTROL:
        await site.switch_off(SPARE)
    with site.failing_disks(SPARE):
        await asyncio.sleep(15)
        state = (await trial.must("/cluster"))["hosts"][SPARE[1]]["state"]
        alarms = [one["kind"] for one in await trial.alarms() if SPARE[1] in one["hosts"]]
    trial.demand(state != "up" or alarms, "after 15 s the spare is up, with no alarm")
    return f"the spare is {state}, with the alarms {alarms}"


run(case, turbines=1, hosts=3, spares=1)
