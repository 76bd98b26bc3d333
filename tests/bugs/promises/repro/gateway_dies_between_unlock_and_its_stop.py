#!/usr/bin/env python3
"""As unlock_before_restoration_starts_the_turbine.py, but the gateway dies once the unit has saved the unlock, and
before it has sent the stop. Nobody orders the turbine to run."""
import asyncio

from lab import PLANT, CannotSetUp, Site, need, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(0, "/setpoints", one | {"power_limit_w": 300_000})
    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    await site.kill()
    site.write_disks(old)
    site.start(*site.hosts, PLANT, "g0")

    async def is_held():
        row = await site.row(0)
        return row.get("awaits_locks") and row.get("locks") and row.get("whole_replicas") == 3

    await need(is_held, "the turbine to await its locks")
    await asyncio.sleep(1)
    revision = (await site.row(0))["revision"]
    with site.cut(site.udp(site.hosts, ["g0"])):
        unlock = asyncio.create_task(site.call(0, "/unlock", one))
        await asyncio.sleep(0.3)
        await site.kill("g0")
        await unlock
    site.start("g0")
    await need(is_held, "the gateway")
    row = await site.row(0)
    if row["revision"] != revision + 1 or not row["run"]:
        raise CannotSetUp("the unit has not had the unlock alone")
    site.start("g1")
    await need(site.is_whole, "the late gateway")
    await asyncio.sleep(7)
    row = await site.row(0)
    return row["run"], f"run is {row['run']}, and the locks are {row.get('locks')}"


run(main)
