#!/usr/bin/env python3
"""A host dies with a latched stop on its disk. That stop and a later one are released. The host returns while the plant restarts, and its replica is
paused for 1.5 s just then. No link is cut, and the other two replicas command the turbine in every cycle, so it must run on.
With --control the replica is not paused."""
import asyncio
import signal

from lab import IS_CONTROL, PLANT, CannotSetUp, Site, need, run, send, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def runs():
        return (await site.row(0)).get("state") in ("starting", "generating")

    async def has_two():
        return (await site.row(0)).get("whole_replicas") == 2

    async def has_replica():
        return site.pids((0, 0))

    async def latch_and_release(*seats, dies=None):
        await site.freeze(sleepers := site.pids(*((0, seat) for seat in seats)))
        await asyncio.sleep(1.5)
        if dies:
            await site.kill(dies)
        send(sleepers, signal.SIGCONT)
        await asyncio.sleep(1)
        await need(has_two, "the other two")
        await site.saved(0, "/restart", {"turbines": [0]})
        await need(runs, "the restart")
        await asyncio.sleep(1.5)

    host = site.machine_of((0, 0))
    for delay_s in 0.06, 0.12, 0.03, 0.09, 0.18:  # the pause must begin after its first sample, and before it has rejoined
        await need(site.is_whole, "the unit")
        await need(runs, "the turbine to run")
        await latch_and_release(1, 2, dies=host)
        await latch_and_release(2)

        await site.kill(PLANT)
        site.start(PLANT, host)
        replica = await until(has_replica, 5, 0.002)
        await asyncio.sleep(delay_s)
        if not IS_CONTROL:
            await site.freeze(replica)
        await asyncio.sleep(1.5)
        if "stop" in (before := await site.row(0)) or not await runs():
            raise CannotSetUp(f"the turbine is {before['state']} after the plant's restart")
        send(replica, signal.SIGCONT)
        await asyncio.sleep(2)
        if "stop" in (row := await site.row(0)):
            return True, f"the turbine was {before['state']} while the replica slept, and after it woke it is {row['state']}: {row['stop']} (delay {delay_s} s)"
    return False, "the turbine ran on in five rounds"


run(main)
