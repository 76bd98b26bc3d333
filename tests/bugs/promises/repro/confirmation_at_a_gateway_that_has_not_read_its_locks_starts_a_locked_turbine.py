#!/usr/bin/env python3
"""L1. A lock is saved at both gateways. The site loses power, and the hosts and the plant come back on disks from before it. Both
gateways are up on intact disks, whose syncs take 0.8 s. An engineer confirms the locks, and the turbine is ordered to run. It must not
run, as the gateway's own disk has the lock. With --control the gateways' disks are fast."""
import asyncio

from lab import GATEWAYS, IS_CONTROL, PLANT, Site, need, outcome, run

LOCK = {"turbines": [0], "holder": "cyd", "reason": "divers"}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, preload=True).up()

    async def is_back():
        row = await site.row(0, 1)
        return row.get("whole_replicas") == 3 and row

    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(1, "/lock", LOCK)
    await asyncio.sleep(0.3)
    await site.kill()
    site.write_disks(old)
    with site.skewed("sync", 0 if IS_CONTROL else 0.8, *GATEWAYS):
        site.start()
        row = await need(is_back, "the cold start")
        await asyncio.sleep(1)
        order = await site.call(1, "/confirm-locks", {"turbines": [0], "reason": "checked", "if_generation": [row["generation"]]})
        start = outcome(await site.call(1, "/setpoints", {"turbines": [0], "run": True}))
        states = []
        for _ in range(16):
            states.append((await site.row(0, 1)).get("state"))
            await asyncio.sleep(0.5)
    return start == "saved", f"the confirmation got {order['answer']}, the start was {start}, and the states were {list(dict.fromkeys(states))}"


run(main)
