#!/usr/bin/env python3
"""One gateway is away, so after a cold start an engineer confirms the locks, under an Idempotency-Key.
The unit cold-starts again, and the same request is repeated. Nobody has checked the locks since, so the
turbine must go on waiting. With --control there is no repeat."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await site.kill("g1")

    async def awaits():
        row = await site.row(0)
        return row.get("whole_replicas") == 3 and row.get("awaits_locks")

    async def is_confirmed():
        return not await awaits()

    async def cold_start():
        await site.kill(*site.hosts, PLANT)
        site.start(*site.hosts, PLANT)
        await need(awaits, "the unit to await its locks")

    async def confirm():
        return await site.call(0, "/confirm-locks", order, key="once")

    await cold_start()
    order = {"turbines": [0], "reason": "checked"}
    if (await confirm())["status"] == 400:
        order["if_generation"] = (await site.row(0))["generation"]
        await confirm()
    await need(is_confirmed, "the first confirmation")
    await cold_start()
    if not IS_CONTROL:
        await confirm()
    await asyncio.sleep(1)
    waits = await awaits()
    return not waits, f"after its second cold start the turbine {'awaits' if waits else 'no longer awaits'} its locks"


run(main)
