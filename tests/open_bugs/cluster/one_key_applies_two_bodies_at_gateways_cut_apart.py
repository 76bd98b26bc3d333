"""While the gateways cannot reach each other, each gets another body under one Idempotency-Key.
At most one may apply (O2).

--control: nothing is cut.
"""

import asyncio
import contextlib

from _site import IS_CONTROL, outcome, run, say


async def case(trial):
    site = trial.site
    await trial.must("/setpoints", {"turbines": [0, 1], "power_limit_w": 400_000}, key="first")
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.link(*site.gateways)):
        await asyncio.sleep(2)
        calls = [
            await site.call(
                each, "/setpoints", {"turbines": [each], "power_limit_w": 111_000}, key="second"
            )
            for each in (0, 1)
        ]
    say([(call["status"], call["answer"]) for call in calls])
    limits = [(await trial.settled(each))["power_limit_w"] for each in (0, 1)]
    trial.demand(
        limits != [111_000] * 2,
        f"one key applied two bodies, which were answered {[outcome(call) for call in calls]}",
    )
    return f"the limits are {limits}, after the answers {[call['status'] for call in calls]}"


run(case, turbines=2, hosts=3)
