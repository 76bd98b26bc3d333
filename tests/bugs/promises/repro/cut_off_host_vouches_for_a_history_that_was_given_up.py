#!/usr/bin/env python3
"""One host is cut off and runs on, while the other two and the plant start again from empty disks. An engineer forces
the cold start, and a stop is saved. Later those machines have a power cut, with their disks kept, and the host is
reachable again. Its setpoints are from a history that was given up, and must not undo the stop.
With --control that host loses its power too."""
import asyncio

from lab import IS_CONTROL, PLANT, Site, need, run, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(8)
    await site.saved(0, "/setpoints", {"turbines": [0], "power_limit_w": 300000})
    await site.kill(*site.hosts)  # so that the formation begins at a later cycle than the next history's
    site.start(*site.hosts)
    await asyncio.sleep(2)
    await need(site.is_whole, "the cold start")
    await site.call(0, "/restart", {"turbines": [0]})
    await asyncio.sleep(1)
    last = (await site.get(0, "/summary"))["cycle"]
    rest = [one for one in site.address if one != "h2"]

    async def hold():
        return (await site.row(0)).get("hold")

    async def runs_on_two():
        row = await site.row(0)
        return row.get("whole_replicas") == 2 and not row.get("awaits_locks")

    async def has_caught_up():
        return (await site.get(0, "/summary"))["cycle"] > last + 300

    with site.cut(site.udp(["h2"], rest), site.udp(rest, ["h2"])):
        await site.kill(*rest)
        site.write_disks({node: {} for node in site.nodes_on("h0", "h1", PLANT)})
        site.start(*rest)
        await asyncio.sleep(4)
        seen = await need(hold, "the block")
        await site.call(0, "/turbines/0/reform", {key: seen[key] for key in ("formation", "revision")})
        await need(runs_on_two, "the forced cold start")
        await site.saved(0, "/setpoints", {"turbines": [0], "run": False})
        await need(has_caught_up, "the cycles to catch up", 40)
        await site.saved(0, "/setpoints", {"turbines": [0], "power_limit_w": 111000})
        await asyncio.sleep(2)
        again = list(site.address) if IS_CONTROL else rest
        await site.kill(*again)
    site.start(*again)
    await until(site.is_whole, 12)
    await asyncio.sleep(3)
    row = await site.row(0)
    return row.get("run") is True, f"the turbine is {row['state']}, with run {row.get('run')}, a limit of {row.get('power_limit_w')} W, and the hold {row.get('hold')}"


run(main)
