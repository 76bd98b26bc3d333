#!/usr/bin/env python3
"""P6. A stop is released, and the site then goes back to disks from two hours of cycles before. Another stop latches, which only one replica
sees. The plant restarts with its disk from the history that was given up, whose last release has a later cycle than that stop. Nobody has
ordered a restart, so the turbine must stay stopped, though no peer hears that replica. It hears the plant, and one of its peers.
With --control it hears neither peer."""
import asyncio
import signal

from lab import IS_CONTROL, PLANT, PLANT_NODE, Site, need, run, send

REPLICAS = [(0, 0), (0, 1), (0, 2)]


async def cut_power(site, disks):
    await site.kill()
    site.write_disks(disks)
    await site.up()


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def runs():
        return (await site.row(0)).get("state") in ("starting", "generating")

    await asyncio.sleep(1.5)
    backup = await site.copy_disks(*REPLICAS, PLANT_NODE, ("gateway", 0), ("gateway", 1))
    for _ in range(2):  # each adds an hour to the cycles
        await cut_power(site, {})
    await need(runs, "the turbine to run")
    await site.freeze(sleepers := site.pids(*REPLICAS[:2]))
    await asyncio.sleep(1)
    send(sleepers, signal.SIGCONT)
    await need(site.is_whole, "the unit")
    await site.saved(0, "/restart", {"turbines": [0]})
    await need(runs, "the restart")
    await asyncio.sleep(1.5)
    abandoned = await site.copy_disks(PLANT_NODE)

    await cut_power(site, backup)
    await need(runs, "the turbine to run from the old disks")
    near, far = ["h0", PLANT], ["h1", "h2"]
    with site.cut(site.udp(near, far), site.udp(far, near)):
        await asyncio.sleep(1.5)
        await site.kill(PLANT)
        site.write_disks(abandoned)
    with site.cut(site.udp(["h0"], far), site.udp(far if IS_CONTROL else ["h2"], ["h0"])):
        site.start(PLANT)
        await asyncio.sleep(10)
        row = await site.row(0)
    return "stop" not in row, f"10 s after the plant's restart the turbine is {row['state']}, at {row.get('power_w')} W"


run(main)
