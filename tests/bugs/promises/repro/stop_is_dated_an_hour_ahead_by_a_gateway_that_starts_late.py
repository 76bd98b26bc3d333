#!/usr/bin/env python3
"""After a power cut of the site, gateway 1 starts 15 s later than the rest. Meanwhile a turbine has latched a safe stop. Both gateways must
date that stop, and its cycle, alike, and show it in the turbine's history. With --control only gateway 1 loses power."""
import asyncio
import signal
import time

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await asyncio.sleep(3)
    down = ["g1"] if IS_CONTROL else list(site.address)
    await site.kill(*down)
    if not IS_CONTROL:
        site.start(*(machine for machine in down if machine != "g1"))

    async def is_back():
        rows = await site.rows(0)
        return rows and all(row["whole_replicas"] == 3 for row in rows)

    await need(is_back, "the array", 40)
    await asyncio.sleep(3)
    if (await site.row(0)).get("stop"):
        await site.call(0, "/trust", {})
        await site.call(0, "/confirm-locks", {"turbines": [0], "reason": "test", "if_generation": (await site.row(0))["generation"]})
        await site.saved(0, "/restart", {"turbines": [0]})
        await asyncio.sleep(3)
    replicas = site.pids((0, 0), (0, 1))
    await site.freeze(replicas)
    stopped_s = time.time()
    await asyncio.sleep(1.5)
    send(replicas, signal.SIGCONT)
    await asyncio.sleep(5)
    site.start("g1")
    await asyncio.sleep(5)
    since = (await site.row(0))["stop"]["since"]
    seen = []
    for gateway in (0, 1):
        stop = await site.get(gateway, f"/stops/0-{since}")
        cycle = await site.get(gateway, f"/time?cycle={since}")
        events = (await site.get(gateway, "/turbines/0/history?last_s=600"))["events"]
        is_listed = any(one["kind"] == "stop" and one["cycle"] == since for one in events)
        seen.append((round(stop["utc_ms"] / 1000 - stopped_s, 1), round(cycle["utc_ms"] / 1000 - stopped_s, 1), is_listed))
    is_wrong = any(abs(stop) > 2 or abs(cycle) > 2 or not is_listed for stop, cycle, is_listed in seen)
    return is_wrong, f"at each gateway, (the stop's date less the truth in s, the same of /time, whether it is in the last 10 min of history): {seen}"


run(main)
