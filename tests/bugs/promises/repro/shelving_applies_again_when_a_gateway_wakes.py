#!/usr/bin/env python3
"""Gateway 0 hangs, and a monitor's calls pile up at it. `tidal alarms shelve` succeeds through gateway 1. Someone takes
the alarm off the shelf again. When gateway 0 wakes, it must stay off. With --control no gateway hangs."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    replicas = site.pids((0, 0), (0, 1))
    await site.freeze(replicas)
    await asyncio.sleep(1.5)
    send(replicas, signal.SIGCONT)

    async def stop_alarm():
        return next((one for one in (await site.get(1, "/alarms?show=all")).get("alarms", []) if one["kind"] == "safe_stop"), None)

    name = (await need(stop_alarm, "the alarm"))["id"]
    gateway = [] if IS_CONTROL else site.pids(("gateway", 0))
    await site.freeze(gateway)
    polls = [asyncio.create_task(site.call(0, "/status")) for _ in range(40)]
    await asyncio.sleep(2)
    site.tidal("alarms", "shelve", name, "--for", "24h", "--dir", site.site)
    off = await site.call(1, f"/alarms/{name}/shelve", {"for_s": 0})
    await asyncio.sleep(3)
    before = "shelved" in await stop_alarm()
    send(gateway, signal.SIGCONT)
    await asyncio.sleep(3)
    after = "shelved" in await stop_alarm()
    return after, f"the unshelving got {off['status']}; shelved before the gateway woke: {before}, and after: {after}"


run(main)
