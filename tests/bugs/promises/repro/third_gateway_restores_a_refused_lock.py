#!/usr/bin/env python3
"""A site has three gateways. Two hosts are down, so a lock fails. The third gateway dies with the lock's entry on its
disk, before the answer. After a power cut it returns alone, and an engineer confirms the locks. A lock that was answered
`refused` must never take effect. With --control that gateway dies after the answer."""
import asyncio
import signal

from lab import IS_CONTROL, PLANT, Site, need, outcome, run, send, until


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3, gateways=3).up(), {"turbines": [0]}
    await site.kill("h1", "h2")
    await asyncio.sleep(2)
    slow = site.children("g1")  # the lock's entry waits for it
    await site.freeze(slow)
    lock = asyncio.create_task(site.call(0, "/lock", one | {"reason": "divers"}))
    await asyncio.sleep(0.15)
    if not IS_CONTROL:
        await site.kill("g2")
    send(slow, signal.SIGCONT)
    if (said := outcome(await lock)) != "refused":
        return False, f"the lock was answered {said}"
    await site.kill()
    site.start(*site.hosts, PLANT, "g2")

    async def is_held():
        row = await site.row(0, 2)
        return row.get("awaits_locks") and row.get("whole_replicas") == 3

    async def confirmed_locks():
        return [lock for lock in (await site.get(2, "/locks")).get("locks", []) if lock["confirmed"]]

    await need(is_held, "the turbine to await its locks")
    generation = (await site.rows(2))[0]["generation"]
    await site.call(2, "/confirm-locks", one | {"reason": "nobody is there", "if_generation": [generation]})
    found = await until(confirmed_locks, 7)
    return bool(found), f"the lock was answered refused; now the turbine confirms {found}"


run(main)
