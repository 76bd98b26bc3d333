#!/usr/bin/env python3
"""Gateway 1 hangs during a lock: it has the lock's first entry, and not its outcome. The lock and its unlock are saved at gateway 0.
The power is cut, and gateway 0 alone loses its disk. The lock must stay removed. With --control gateway 1 hangs a second after the lock."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await asyncio.sleep(1)
    with site.cut(site.udp(["g0"], site.hosts)):  # only to make the moment wide enough to hit
        lock = asyncio.create_task(site.saved(0, "/lock", one | {"holder": "olga", "reason": "divers"}))
        await asyncio.sleep(0.2)
        if not IS_CONTROL:
            await site.freeze(site.pids(("gateway", 1)))
    await lock
    await asyncio.sleep(1)
    await site.kill("g1")
    await site.saved(0, "/unlock", one | {"holder": "olga", "reason": "done"})
    await asyncio.sleep(1)
    await site.kill()
    site.write_disks({("gateway", 0): {}})
    site.start()
    await need(site.is_whole, "the site to recover", 30)
    await asyncio.sleep(7)
    locks = (await need(lambda: site.row(0, 1), "the turbine's row", 3)).get("locks")
    return bool(locks), f"after a saved unlock its locks are {locks}"


run(main)
