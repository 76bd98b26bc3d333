"""pitch_and_brake has no `derating_from_mm_s`. An order for it with an Idempotency-Key must not be
called saved.

--control sends it without the key."""

import asyncio

from _site import IS_CONTROL, Broken, outcome, run, say, told


async def case(t):
    await asyncio.sleep(1.5)
    body = {"turbines": [0], "parameters": {"derating_from_mm_s": 2000}}
    say(told(order := await t.call("/parameters", body, key=None if IS_CONTROL else "derate-0")))
    await asyncio.sleep(0.5)
    say(shown := (await t.must("/parameters"))["turbines"][0])
    if outcome(order) == "saved" and shown["parameters"].get("derating_from_mm_s") != 2000:
        raise Broken(
            f"it is answered {order['status']} saved, with a start cycle, but {shown['law']} runs "
            "without that parameter"
        )
    return f"it is {outcome(order)}"


run(case, turbines=4)
