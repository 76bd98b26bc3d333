#!/usr/bin/env python3
"""A replica dies, both gateways raise `replica_down`, and it is acknowledged. The second gateway loses its link to that unit. The replica
returns, and the first gateway sees all well for 12 s. That gateway is restarted, and 2 s later another replica dies. That is a new
fault, and must be a new alarm. With --control the first gateway is not restarted."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=12, hosts=6).up()
    units = [set(unit["hosts"]) for unit in site.plan["units"]]
    hosts = [f"h{host}" for host in units[0]]

    async def alarms():
        listed = (await site.get(0, "/alarms?show=all"))["alarms"]
        return [alarm for alarm in listed if alarm["kind"] == "replica_down" and alarm["turbines"] == [0]]

    await site.freeze(first := site.pids((0, 0)))
    (alarm,) = await need(alarms, "the first alarm")
    await asyncio.sleep(2)
    await site.saved(0, f"/alarms/{alarm['id']}/acknowledge", {})
    with site.cut(site.udp(hosts, ["g1"])):
        await asyncio.sleep(1)
        send(first, signal.SIGCONT)
        await asyncio.sleep(12)
        if (await site.row(0))["whole_replicas"] != 3:
            raise CannotSetUp("the replica did not return")
        between = [one["state"] for one in await alarms()]
        if not IS_CONTROL:
            await site.terminate("g0")
            site.start("g0")
        await asyncio.sleep(2)
        await site.freeze(site.pids((0, 1)))
        await asyncio.sleep(12)
        during = [(one["id"], one["state"]) for one in await alarms()]
    await asyncio.sleep(8)
    after = [(one["id"], one["state"]) for one in await alarms()]
    return len(after) < 2, f"12 s after the first fault ended the alarm is {between}; in the second fault {during}; with the link back {after}"


run(main)
