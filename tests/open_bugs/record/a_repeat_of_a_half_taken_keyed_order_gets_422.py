#!/usr/bin/env python3
"""O2: the same body under the same Idempotency-Key is refused as another request.

Two of three gateways are paused, so the third takes only the half of an order that curtails. It
answers `unknown` for the other turbine, and advises another gateway. With all three back, the order
is repeated at each. With --control the order curtails both turbines."""
import asyncio
import signal

from _site import CONTROL, need, results, run, saved, send_signal


def told(call):
    outcomes = [(one["outcome"], one.get("reason")) for one in results(call)]
    return call["status"], outcomes or call["answer"].get("detail")


async def case(site):
    made = await site.call(0, "/tokens", {"name": "scada", "role": "operator"})
    token = made["answer"]["token"]
    low_w = 400_000 if CONTROL else 100_000
    await saved(site, 0, "/setpoints", {"turbines": [1], "power_limit_w": low_w})
    await site.freeze(pids := site.running(*site.gateways[1:]))
    await asyncio.sleep(4)
    order = {"turbines": "all", "percent": 60}
    first = await site.call(0, "/curtail", order, token=token, key="evening")
    send_signal(pids, signal.SIGCONT)
    await need(site.is_whole, "the gateways to return")
    await asyncio.sleep(1)
    again = [await site.call(at, "/curtail", order, token=token, key="evening") for at in (1, 2, 0)]
    statuses = [call["status"] for call in again]
    return 422 in statuses, (
        f"the order got {told(first)}; its unchanged repeats got {statuses}: {told(again[0])[1]}"
    )


run(case, gateways=3)
