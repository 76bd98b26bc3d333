"""An order for all turbines, with an id and an expiry, goes to a gateway that cannot send to one
unit. Its client repeats the same body at the other gateway. All turbines must start in the cycle
that the answer names, or be called `late`.

--control sends it only to the second gateway."""

import asyncio

from _site import IS_CONTROL, Broken, CannotSetUp, results, run, say, told


async def case(t):
    site = t.site
    await asyncio.sleep(1)
    with site.cut(site.udp([("gateway", 0)], [("host", host) for host in site.hosts_of(0)])):
        cycles = (await t.must("/cycles", gateway=1))["cycles"]
        body = {
            "turbines": "all",
            "power_limit_w": 200_000,
            "id": f"{t.draw.getrandbits(63) | 1:016x}",
            "expires_cycle": [cycle + 45 for cycle in cycles],
        }
        if not IS_CONTROL:
            first = asyncio.create_task(site.call(0, "/setpoints", body | {"first_attempt": True}))
        await asyncio.sleep(0.2)
        repeat = await site.call(1, "/setpoints", body)
        if not IS_CONTROL:
            await first
    if repeat["status"] != 200:
        raise CannotSetUp(told(repeat))
    named = repeat["answer"].get("start_cycle")
    say(named, [(one["start_cycle"], one.get("late", False)) for one in results(repeat)])
    on_time = {one["start_cycle"] for one in results(repeat) if not one.get("late")}
    if len(on_time | {named} - {None}) > 1:
        raise Broken(
            f"the answer is 200 and names cycle {named}; the turbines started in "
            f"{sorted(on_time)}, and none is called late"
        )
    return f"all started in cycle {named}, or are called late"


run(case)
