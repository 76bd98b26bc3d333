#!/usr/bin/env python3
"""One gateway is paused while a lock is removed through the other, and the power is then cut. Every disk is kept.
Once it hears the unit decide, that gateway must not list the lock. With --control it is not paused."""
import asyncio

from lab import IS_CONTROL, Site, need, now, run


async def main(folder):
    site, spans = await Site(folder, turbines=2, hosts=3).up(), []
    lock = {"turbines": [0], "holder": "cyd", "reason": "divers"}
    for _ in range(15):
        await site.saved(0, "/lock", lock)
        await asyncio.sleep(1)
        await site.freeze([] if IS_CONTROL else site.children("g1"))
        await site.saved(0, "/unlock", lock)
        await asyncio.sleep(0.02 if not IS_CONTROL else 0.5)
        await site.kill()
        site.start()
        began, listed = now(), []
        while now() < began + 2.5:
            if (row := await site.row(0, 1)).get("whole_replicas") and row.get("locks"):
                listed.append(now())
        spans += [round(listed[-1] - listed[0], 3)] if listed else []
        await need(site.is_whole, "the site")
    return bool(spans), f"in 15 power cuts it was listed for {spans} s"


run(main)
