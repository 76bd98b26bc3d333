#!/usr/bin/env python3
"""Two spares stand in for two hosts of a unit. The site loses power, every disk is kept, and all but gateway 1 boots, the repaired hosts too. While the
turbine awaits that gateway, `tidal hand-back` frees the spares. Nothing was lost, so the turbine must run once gateway 1 is back. With --control the
hand-back comes after that."""
import asyncio

from lab import IS_CONTROL, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, spares=2, spare_after_s=2).up()

    async def is_deciding():
        return (await site.row(0)).get("whole_replicas") == 3

    async def replace_two_hosts():
        for count, host in enumerate(["h0", "h1"], 1):
            async def is_replaced():
                hosts = (await site.get(0, "/hosts")).get("hosts", [])
                return sum(bool(each["standing_in_for"]) for each in hosts) == count and await is_deciding()

            await site.kill(host)
            await need(is_replaced, "a spare to take over")
            await asyncio.sleep(1)

    async def hand_back():
        await asyncio.sleep(2)
        await asyncio.to_thread(site.tidal, "hand-back", "--dir", site.site)
        await asyncio.sleep(1)

    await replace_two_hosts()
    await site.kill()
    site.start(*(machine for machine in site.address if machine != "g1"))
    await need(is_deciding, "the cold start")
    if not IS_CONTROL:
        await hand_back()
    site.start("g1")
    await until(site.is_whole, 10)
    if IS_CONTROL:
        await hand_back()
    row = await site.row(0)
    return not row["run"] or row.get("awaits_locks"), f"with every disk kept and both gateways up: run {row['run']}, {row['state']}, on_former_hosts {row.get('on_former_hosts')}"


run(main)
