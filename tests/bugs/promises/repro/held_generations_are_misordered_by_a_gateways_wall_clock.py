#!/usr/bin/env python3
"""A spare stands in for a host. After a power cut only gateway 0 boots, and the replica is handed back while the turbine awaits its locks. After a
second power cut only gateway 1 boots, with its wall clock an hour behind. After a third, both do. Every disk was kept, and the unit moved once, so
the turbine must run. With --control that clock is right."""
import asyncio

from lab import IS_CONTROL, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, spares=1, spare_after_s=2, preload=True).up()

    def is_deciding(gateway):
        async def check():
            return (await site.row(0, gateway)).get("whole_replicas") == 3
        return check

    async def is_replaced():
        hosts = (await site.get(0, "/hosts")).get("hosts", [])
        return any(each["standing_in_for"] for each in hosts) and await is_deciding(0)()

    async def cut_power(away):
        await site.kill()
        site.start(*(machine for machine in site.address if machine != f"g{away}"))
        await need(is_deciding(1 - away), "the cold start")
        await asyncio.sleep(2)

    await site.kill("h0")
    await need(is_replaced, "a spare to take over")
    await asyncio.sleep(2)
    await cut_power(away=1)
    await asyncio.to_thread(site.tidal, "hand-back", "--dir", site.site)
    await asyncio.sleep(2)
    with site.skewed("wall", 0 if IS_CONTROL else -3600, "g1"):
        await cut_power(away=0)
        await site.kill()
        site.start()
        await until(site.is_whole, 10)
        row = await site.row(0)
    return not row["run"] or row.get("awaits_locks"), f"with every disk kept and both gateways up: run {row['run']}, {row['state']}, on_former_hosts {row.get('on_former_hosts')}"


run(main)
