"""No gateway can call gateway 2 of three, so it misses a change to the accounts. An operator sends
it a stop with a higher limit, under an id. A colleague then orders the turbine to run. The first
order is repeated at gateway 0, and must not stop the turbine again (O2).

--control cuts no link."""

import asyncio

from _site import IS_CONTROL, CannotSetUp, outcome, run, say, told


async def case(trial):
    site = trial.site
    token = await trial.user("bob", "operator")
    await trial.user("eve", "operator")
    await trial.set(0, power_limit_w=50_000)
    with site.cut(*[] if IS_CONTROL else [site.link(site.gateways[2])]):
        await asyncio.sleep(2)
        await trial.must("/accounts/eve", gateway=0, method="DELETE")
        await asyncio.sleep(4)
        expiry = (await trial.must("/cycles", gateway=2))["cycles"][0] + 45
        body = {"turbines": [0], "run": False, "power_limit_w": 100_000}
        body |= {"id": "00000000000000a1", "expires_cycle": [expiry]}
        first = await site.call(2, "/setpoints", body | {"first_attempt": True}, token=token)
        start = await site.call(2, "/setpoints", {"turbines": [0], "run": True})
        repeat = await site.call(0, "/setpoints", body, token=token)
    calls = first, start, repeat
    for call in calls:
        say(told(call))
    if any(outcome(call) != "saved" for call in calls):
        raise CannotSetUp(f"the orders ended as {[outcome(call) for call in calls]}")
    revisions = [call["answer"]["results"][0]["revision"] for call in calls]
    runs = (await trial.settled(0))["run"]
    text = f"the stop, the run and the repeat have revisions {revisions}, and run is {runs}"
    trial.demand(runs, text)
    return text


run(case, turbines=2, hosts=3, gateways=3)
