"""A gateway that is cut off from the other two takes only the stop of an order that also raises a
limit. The answer's `previous` must be true, or left out (O7).

--control: nothing is cut.
"""

import asyncio
import contextlib

from _site import CONTROL, CannotSetUp, results, run, saved


async def case(site):
    token = (await site.call(0, "/session", await new_account(site)))["answer"]["token"]
    limits = {"power_limit_w": 100_000, "speed_limit_urad_s": 800_000}
    await saved(site, 0, "/setpoints", {"turbines": [0]} | limits)
    order = {"turbines": [0], "run": False, "power_limit_w": 200_000, "speed_limit_urad_s": 900_000}
    with contextlib.nullcontext() if CONTROL else site.cut(site.link(*site.gateways)):
        await asyncio.sleep(5)
        told = results(await site.call(0, "/setpoints", order, token=token))
    print(told)
    if not told or told[0]["outcome"] != "saved":
        raise CannotSetUp("the stop was not saved")
    previous = told[0].get("previous", {})
    is_wrong = any(previous.get(name, value) != value for name, value in limits.items())
    return is_wrong, f"the limits were {limits}, and the answer's `previous` is {previous}"


async def new_account(site):
    login = {"name": "olga", "password": "slack water at noon"}
    await site.call(0, "/accounts", login | {"role": "operator"})
    return login


run(case, gateways=3)
