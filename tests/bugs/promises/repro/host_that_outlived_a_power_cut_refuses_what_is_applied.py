#!/usr/bin/env python3
"""A power cut takes all but one host, and the plant loses its disk. That host is cut off while the others
start, so an engineer forces the cold start, and stops the turbine. Then that host is connected again.
An order that is answered `refused` must not take effect. With --control the plant keeps its disk."""
import asyncio

from lab import IS_CONTROL, PLANT, PLANT_NODE, Site, need, outcome, results, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(40)  # the fault lasts for as long as the site has run since its last setpoint
    rest = [one for one in site.address if one != "h2"]

    async def hold():
        return (await site.row(0)).get("hold")

    async def runs_on_two():
        row = await site.row(0)
        return row.get("whole_replicas") == 2 and not row.get("awaits_locks")

    with site.cut(site.udp(["h2"], rest), site.udp(rest, ["h2"])):
        await site.kill(*rest)
        if not IS_CONTROL:
            site.write_disks({PLANT_NODE: {}})
        site.start(*rest)
        await asyncio.sleep(6)
        seen = await need(hold, "the block")
        await site.call(0, "/turbines/0/reform", {key: seen[key] for key in ("formation", "revision")})
        await need(runs_on_two, "the forced cold start")
        await site.saved(0, "/setpoints", {"turbines": [0], "run": False})
    await asyncio.sleep(3)

    wrong, said = [], []
    for change in {"power_limit_w": 111000}, {"power_limit_w": 222000}, {"run": True}:
        call = await site.call(0, "/setpoints", {"turbines": [0]} | change)
        await asyncio.sleep(1)
        row = await site.row(0)
        is_applied = all(row.get(key) == value for key, value in change.items())
        said.append(f"{change} got {call['status']} {outcome(call)} ({results(call)[0].get('reason')}), in force: {is_applied}")
        wrong += [change] * (is_applied and outcome(call) == "refused")
    return bool(wrong), "; ".join(said) + f"; the turbine is {row['state']}, with {row['whole_replicas']} replicas reintegrated"


run(main)
