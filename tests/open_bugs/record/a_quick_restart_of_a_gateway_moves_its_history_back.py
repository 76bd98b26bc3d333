#!/usr/bin/env python3
"""Each restart of a gateway that takes under 2 s moves all dates in its history back, for good.

A stop is latched, and gateway 0 is then restarted in order five times.
With --control it stays off for 2.5 s each time."""
import asyncio
import signal

from _site import CONTROL, need, run, send_signal


async def case(site):
    async def dates():
        lists = [(await site.get(gateway, "/stops?turbine=0")).get("stops") for gateway in (0, 1)]
        return all(lists) and [stops[-1]["utc_ms"] for stops in lists]

    await site.freeze(pids := site.running(("turbine", 0, 0), ("turbine", 0, 1)))
    await asyncio.sleep(1.2)
    send_signal(pids, signal.SIGCONT)
    before = await need(dates, "the stop to be recorded")
    for _ in range(5):
        await site.shut_down(site.gateways[0])
        await asyncio.sleep(2.5 if CONTROL else 0)
        site.switch_on(site.gateways[0])
        await need(site.is_whole, "gateway 0 to return")
        await asyncio.sleep(2)
    after = await need(dates, "the stop to be listed")
    moved_ms = [late - early for early, late in zip(before, after)]
    return abs(moved_ms[0]) > 1000, (
        f"the stop's date moved by {moved_ms[0]} ms at gateway 0, and by {moved_ms[1]} at gateway 1"
    )


run(case)
