#!/usr/bin/env python3
"""A site runs this build everywhere, but its format has not been raised. All turbines are locked, and the hosts and the plant come back with
disks from before that. Most of the gateways' frames to the hosts are lost, and once a turbine is commanded, all of them.
No turbine may start. With --control none is lost until then."""
import asyncio
import contextlib

from lab import IS_CONTROL, PLANT, Site, need, now, run

TURBINES = 12


async def main(folder):
    site = Site(folder, turbines=TURBINES, hosts=3)
    site.start(TIDAL_ACT_AS_OLDER_BUILD="1")
    await need(site.is_whole, "the site to start", 40)
    await asyncio.sleep(1.5)
    await site.kill()
    await site.up()
    await asyncio.sleep(1.5)
    disks = await site.copy_disks(*site.nodes_on(*site.hosts, PLANT))
    await site.saved(0, "/lock", {"turbines": "all", "reason": "divers"})
    for _ in range(4):
        await site.kill()
        site.write_disks(disks)
        rule = site.udp(site.gateways, site.hosts)
        with contextlib.ExitStack() as faults:
            with site.cut(site.link(*site.gateways)):  # only so that all units go on at one moment
                site.start()
                await need(lambda: all_wait(site), "the units to wait for their locks")
                if not IS_CONTROL:
                    faults.enter_context(site.cut(f"{rule} numgen random mod 100 < 80"))
            end = now() + 20
            while now() < end and not any(row["whole_replicas"] for row in await site.rows(0)):
                await asyncio.sleep(0.002)
            faults.enter_context(site.cut(rule))
            await asyncio.sleep(10)
            power_w = await site.mean_power_w(2)
        if power_w > 1000:
            return True, f"the locked turbines made {power_w / 1000:.0f} kW"
    return False, "no locked turbine made power"


async def all_wait(site):
    rows = await site.rows(0)
    return rows and all(row.get("hold", {}).get("reason") == "locks_unconfirmed" for row in rows)


run(main)
