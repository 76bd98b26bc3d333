#!/usr/bin/env python3
"""O2: the repeat of a keyed order calls `unknown` what the first answer called `saved`.

One unit is paused during an order for the farm. When it is back, the order is repeated at both
gateways. With --control the order leaves that turbine out."""
import asyncio
import signal

from _site import CONTROL, CannotSetUp, need, results, run, send_signal


def told(call):
    return [one.get("reason", one["outcome"]) for one in results(call)]


async def case(site):
    await site.freeze(pids := site.running(*[("turbine", 3, seat) for seat in range(3)]))
    order = {"turbines": [0, 1, 2] if CONTROL else "all", "power_limit_w": 300_000}
    first = await site.call(0, "/setpoints", order, key="evening")
    await asyncio.sleep(2)
    send_signal(pids, signal.SIGCONT)
    if told(first)[:3] != ["saved"] * 3:
        raise CannotSetUp(f"the order got {first['answer']}")
    await need(site.is_whole, "the unit to return")
    again = [await site.call(gateway, "/setpoints", order, key="evening") for gateway in (0, 1)]
    return any(told(call)[:3] != told(first)[:3] for call in again), (
        f"the order got {told(first)}, and its repeats {[(it['status'], told(it)) for it in again]}"
    )


run(case, turbines=4)
