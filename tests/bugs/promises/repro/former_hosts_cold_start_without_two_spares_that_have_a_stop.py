#!/usr/bin/env python3
"""Two hosts of a unit die in turn, the second with its disk, and two spares take their replicas. A stop is then saved, on three disks. The site
loses power, and the third host and the plant their disks. The two repaired hosts boot with the rest, and the spares six seconds later. Two sound
disks of assigned replicas have the stop, so the turbine must not run. With --control the spares boot with the rest."""
import asyncio

from lab import IS_CONTROL, PLANT_NODE, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, spares=2, spare_after_s=2).up()
    spares = ["h3", "h4"]

    for count, host in enumerate(["h0", "h1"], 1):
        async def is_replaced():
            hosts = (await site.get(0, "/hosts")).get("hosts", [])
            return sum(bool(each["standing_in_for"]) for each in hosts) == count and await site.is_whole()

        await site.kill(host)
        await need(is_replaced, "a spare to take over")
        await asyncio.sleep(1)
    await site.saved(0, "/setpoints", {"turbines": [0], "run": False})
    await asyncio.sleep(3)
    await site.kill()
    site.write_disks(dict.fromkeys([*site.nodes_on("h1", "h2"), PLANT_NODE], {}))
    site.start(*(machine for machine in site.address if IS_CONTROL or machine not in spares))
    await asyncio.sleep(6)
    if not IS_CONTROL:
        site.start(*spares)
    await until(site.is_whole, 15)
    await asyncio.sleep(10)
    row = await site.row(0)
    left = [str(path.relative_to(site.site)) for spare in spares for path in site.home(spare).glob("data/turbine-*/store")]
    return row.get("run") is True, f"after a saved stop: run {row.get('run')}, {row['state']}, {row.get('power_w')} W, revision {row.get('revision')}; the spares' stores: {left}"


run(main)
