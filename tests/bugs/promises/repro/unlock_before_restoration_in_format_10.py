#!/usr/bin/env python3
"""As unlock_before_restoration_starts_the_turbine.py, in format 10, where the unit waits before its cold start. The holder
unlocks again and again while the late gateway returns. Nobody orders the turbine to run."""
import asyncio

from lab import PLANT, Site, need, outcome, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(TIDAL_ACT_AS_OLDER_BUILD="1"), {"turbines": [0]}
    await site.saved(0, "/setpoints", one | {"power_limit_w": 300_000})
    await asyncio.sleep(1)
    old = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    for machine in site.address:
        await site.kill(machine)
        site.start(machine)
        await asyncio.sleep(0.5)
        await need(site.is_whole, f"{machine} to rejoin")
    await site.saved(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    await site.kill()
    site.write_disks(old)
    site.start(*site.hosts, PLANT, "g0")

    async def is_held():
        return (await site.row(0)).get("hold", {}).get("reason") == "locks_unconfirmed"

    await need(is_held, "the unit to await its locks")
    said = [outcome(await site.call(0, "/unlock", one))]
    site.start("g1")
    while "saved" not in said and len(said) < 400:
        said.append(outcome(await site.call(0, "/unlock", one)))
        await asyncio.sleep(0.01)
    await need(site.is_whole, "the late gateway")
    await asyncio.sleep(7)
    row = await site.row(0)
    return row["run"], f"{len(said)} unlocks ended with {said[-1]}; run is {row['run']}, and the locks are {row.get('locks')}"


run(main)
