"""Hosts are drained in turn. The spare loses power just as host 1's replicas begin to move there,
and its disk keeps only some of the names that were not synced. It is back at once, so the replicas
must move to it (G15).

--control: its disk keeps none of those names.
"""

import asyncio
import random

from _site import IS_CONTROL, need, run, until

SPARE = ("host", 3)


async def case(trial):
    site = trial.site

    def folders():
        return sorted(one.name for one in (site.home(SPARE) / "data").glob("turbine-*"))

    async def is_idle():
        return not folders()

    async def has_begun():
        return len(folders()) == site.turbines

    async def left_on_host():
        return (await site.get(0, "/hosts"))["hosts"][1]["replicas"]

    async def has_moved():
        return await left_on_host() == 0

    for host in 1, 0:
        await trial.command("drain", host)
        await asyncio.sleep(1)
        await trial.command("undrain", host)
        await need(is_idle, "the spare to give up its replicas")
    with site.skewed("sync", 0.3, SPARE):
        drain = asyncio.create_task(trial.tidal("drain", 1))
        await until(has_begun, 10, 0.001)
        await site.switch_off(SPARE)
    site.lose_unsynced_writes([SPARE], None if IS_CONTROL else random.Random(1), not IS_CONTROL)
    print("the spare's disk has", folders())
    site.switch_on(SPARE)
    await drain
    answer = (await trial.tidal("drain", 1))[1]
    await until(has_moved, 10)
    left = await left_on_host()
    trial.demand(not left, f"{left} of 6 replicas never move to the running spare: {answer}")


run(case, turbines=6, hosts=3, spares=1, controlled=True)
