#!/usr/bin/env python3
"""While the first gateway is down a replica dies, and the second raises `replica_down`. The second loses its link to that unit, and the
replica returns. The first gateway starts, the alarm is acknowledged, and that gateway sees all well for 12 s. It is restarted, and
another replica dies. That is a new fault, and must be a new alarm. With --control the first gateway is not restarted."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=12, hosts=6).up()

    async def alarms():
        listed = (await site.get(1, "/alarms?show=all"))["alarms"]
        return [(one["id"], one["state"]) for one in listed if one["kind"] == "replica_down" and one["turbines"] == [0]]

    await site.terminate("g0")
    await site.freeze(first := site.pids((0, 0)))
    ((name, _),) = await need(alarms, "the first alarm")
    with site.cut(site.udp([f"h{host}" for host in site.plan["units"][0]["hosts"]], ["g1"])):
        await asyncio.sleep(1)
        send(first, signal.SIGCONT)
        site.start("g0")
        await asyncio.sleep(12)
        await site.saved(0, f"/alarms/{name}/acknowledge", {})
        if (await site.row(0))["whole_replicas"] != 3:
            raise CannotSetUp("the replica did not return")
        if not IS_CONTROL:
            await site.terminate("g0")
            site.start("g0")
        await asyncio.sleep(2)
        await site.freeze(site.pids((0, 1)))
        await asyncio.sleep(12)
    await asyncio.sleep(5)
    after = await alarms()
    return len(after) < 2, f"after two faults the alarms are {after}"


run(main)
