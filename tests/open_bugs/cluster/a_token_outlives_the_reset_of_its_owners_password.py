"""Whoever has learnt an operator's password makes a token. An engineer then resets the password.
The token must no longer work (C11).

--control: the engineer removes the account.
"""

import asyncio

from _site import IS_CONTROL, run


async def case(trial):
    session = await trial.user("olga", "operator")
    token = (await trial.must("/tokens", {"name": "mine"}, token=session))["token"]
    if IS_CONTROL:
        await trial.must("/accounts/olga", method="DELETE")
    else:
        await trial.must("/accounts/olga", {"password": "a wholly new password"}, method="PATCH")
    await asyncio.sleep(1)
    call = await trial.call("/setpoints", {"turbines": [0], "power_limit_w": 1000}, token=token)
    trial.demand(call["status"] != 200, "after the reset, the token's order was saved")


run(case, turbines=1, hosts=3)
