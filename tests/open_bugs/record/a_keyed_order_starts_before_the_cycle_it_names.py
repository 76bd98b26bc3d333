"""Gateway 1 is paused for 0.4 s just after it has read a keyed order for all turbines, and the
client repeats the order at gateway 0. Neither answer may name a common start that is later than a
turbine's, without calling that turbine late (O4).

--control: gateway 1 is paused for only 0.1 s.
"""

import asyncio
import random
import signal

from _site import CONTROL, CannotSetUp, now, results, run, send_signal


async def attempt(site, number):
    order = {"turbines": "all", "power_limit_w": 200_000 + number}
    pids = site.running(("gateway", 1))
    await site.get(1, "/cycles")  # so that a connection is open
    first = asyncio.ensure_future(site.call(1, "/setpoints", order, key=f"key{number}"))
    await asyncio.sleep(0)
    due = now() + random.uniform(0.0001, 0.002)
    while now() < due:
        pass
    send_signal(pids, signal.SIGSTOP)
    repeat = asyncio.ensure_future(site.call(0, "/setpoints", order, key=f"key{number}"))
    await asyncio.sleep(0.1 if CONTROL else random.uniform(0.37, 0.42))
    send_signal(pids, signal.SIGCONT)
    return await asyncio.gather(first, repeat)


async def case(site):
    end, answers = now() + 45, 0
    while now() < end:
        for call in await attempt(site, int(10 * (end - now()))):
            named = call["answer"].get("start_cycle", 0)
            told = [one for one in results(call) if one["outcome"] == "saved"]
            starts = [one["start_cycle"] for one in told if not one.get("late")]
            answers += bool(told)
            if min(starts, default=named) < named:
                return True, f"an answer names cycle {named}, and starts in {starts}, none late"
        await asyncio.sleep(0.25)
    if not answers:
        raise CannotSetUp("no order was saved")
    return False, f"none of {answers} answers has an early start"


run(case, turbines=4)
