#!/usr/bin/env python3
"""P8, L1. The gateways' syncs take 0.3 s. Gateway 0 is paused for 7 s between writing a lock's entry and sending the lock. It then answers: saved
and confirmed. The power is cut, and the hosts and the plant come back on disks from before the lock. The turbine must stay
locked. Its holder had locked and unlocked it earlier. With --control she had not; with --brief the pause is 2 s."""
import asyncio
import signal
import sys

from lab import IS_CONTROL, PLANT, CannotSetUp, Site, outcome, run, send


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3, preload=True).up(), {"turbines": [0]}
    await asyncio.sleep(1)
    if not IS_CONTROL:
        await site.saved(0, "/lock", one | {"reason": "oil change"})
        await site.saved(0, "/unlock", one)
        await site.saved(0, "/setpoints", one | {"run": True})
    await asyncio.sleep(2)
    old, gateway = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT)), site.pids(("gateway", 0))
    with site.skewed("sync", 0.3, *site.gateways):
        lock = asyncio.create_task(site.call(0, "/lock", one | {"reason": "divers"}))
        await asyncio.sleep(0.25)
        await site.freeze(gateway)
        await asyncio.sleep(2 if "--brief" in sys.argv else 7)
        if (await site.row(0, 1)).get("locks"):
            raise CannotSetUp("the lock was sent before the pause")
        send(gateway, signal.SIGCONT)
        lock = await lock
        await site.kill()
        site.lose_unsynced_writes(site.gateways)
    record = lock["answer"].get("record", {})
    if outcome(lock) != "saved":
        raise CannotSetUp(f"the lock got {lock['answer']}")
    site.write_disks(old)
    await site.up()
    await asyncio.sleep(5)
    row = await site.row(0)
    return row["run"] or not row.get("locks"), f"the lock was saved, with the record {record}. After the power cut the turbine is {row['state']}, with the locks {row.get('locks', [])}"


run(main)
