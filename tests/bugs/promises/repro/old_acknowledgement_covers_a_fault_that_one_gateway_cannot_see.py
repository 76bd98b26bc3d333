#!/usr/bin/env python3
"""A replica dies, both gateways raise `replica_down`, and an operator acknowledges it. The second gateway then loses its link to that
unit's hosts, though it still hears the other unit and its peer. The replica returns, all is well for 12 s, and another replica dies.
That is a new fault, and must be a new alarm, which the webhook sends. With --control the second gateway keeps its link."""
import asyncio
import contextlib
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
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.udp(hosts, ["g1"])):
        await asyncio.sleep(1)
        send(first, signal.SIGCONT)
        await asyncio.sleep(12)
        if (await site.row(0))["whole_replicas"] != 3:
            raise CannotSetUp("the replica did not return")
        between = [one["state"] for one in await alarms()]
        await site.freeze(site.pids((0, 1)))
        await asyncio.sleep(8)
        during = [(one["id"], one["state"]) for one in await alarms()]
    await asyncio.sleep(8)
    after = [(one["id"], one["state"]) for one in await alarms()]
    return len(after) < 2, f"12 s after the first fault ended the alarm is {between}; in the second fault {during}; with the link back {after}"


run(main)
