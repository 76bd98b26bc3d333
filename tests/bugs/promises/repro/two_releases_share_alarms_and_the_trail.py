#!/usr/bin/env python3
"""Only the second of two gateways is upgraded, and is later rolled back. Meanwhile faults come and go, and each gateway acknowledges and
shelves. Both must list the same alarms and the same trail at each step. OLD_TIDAL names the previous release's program.
With --control neither is upgraded."""
import asyncio
import os
import signal
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, outcome, run, send, until


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = old = Path(os.environ["OLD_TIDAL"])
    site, wrong = await Site(folder, turbines=6, hosts=3).up(), []

    async def alarms(gateway):
        listed = (await need(lambda: site.get(gateway, "/alarms?show=all"), "the alarms"))["alarms"]
        return [(one["id"], one["state"], "shelved" in one) for one in listed]

    async def trail(gateway):
        return [(one["id"], one["action"], one["outcome"]) for one in (await site.get(gateway, "/audit?limit=1000"))["entries"]]

    async def expect(step, *states):
        async def is_so():
            both = [await alarms(0), await alarms(1)]
            return both[0] == both[1] and [one[1:] for one in both[0] if one[0].startswith("replica_down")] == list(states)

        if not await until(is_so, 12):
            wrong.append(f"{step}: {await alarms(0)} and {await alarms(1)}")
        await asyncio.sleep(1)
        if (first := await trail(0)) != (second := await trail(1)):
            wrong.append(f"{step}: the trails are {first} and {second}")
        return next((name for name, *_ in await alarms(0) if name.startswith("replica_down")), "")

    async def restart_second(program):
        async def is_stopped():
            return outcome(await site.call(1, "/setpoints", {"turbines": [1], "run": False})) == "saved"

        await site.terminate("g1")
        site.program = program
        site.start("g1")
        await need(is_stopped, "a stop")

    await restart_second(old if IS_CONTROL else TIDAL)
    await need(site.is_whole, "the upgraded gateway")
    replica, earlier = site.pids((0, 0)), []
    for gateway in 0, 1:
        await site.freeze(replica)
        name = await expect("raised", ("unacknowledged", False), *earlier)
        await site.saved(gateway, f"/alarms/{name}/shelve", {"for_s": 600})
        await expect("shelved", ("unacknowledged", True), *earlier)
        await site.saved(1 - gateway, f"/alarms/{name}/shelve", {"for_s": 0})
        await site.saved(gateway, f"/alarms/{name}/acknowledge", {})
        await expect("acknowledged", ("acknowledged", False), *earlier)
        send(replica, signal.SIGCONT)
        earlier.append(("cleared", False))
        await expect("cleared", *earlier)
    await site.freeze(replica)
    name = await expect("raised", ("unacknowledged", False), *earlier)
    await site.saved(1, f"/alarms/{name}/shelve", {"for_s": 600})
    for step, program in ("rolled back", old), ("upgraded again", old if IS_CONTROL else TIDAL):
        await restart_second(program)
        await asyncio.sleep(5)
        await expect(step, ("unacknowledged", True), *earlier)
    return bool(wrong), f"{len(await trail(0))} entries and the alarms {await alarms(0)}; wrong: {wrong}"


run(main)
