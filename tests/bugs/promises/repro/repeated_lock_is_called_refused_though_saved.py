#!/usr/bin/env python3
"""`tidal lock` names three turbines: one with no replica at work, and two with one. It repeats the lock, since the first turbine did
not answer. Meanwhile the second gets its replicas back. What the command calls refused must not be locked. With --control the
replicas come back only after the command has ended."""
import asyncio
import json
import signal
from asyncio.subprocess import DEVNULL, PIPE

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, results, run, send


async def main(folder):
    site = await Site(folder, turbines=4, hosts=3).up()
    returning = site.pids((1, 0), (1, 1))
    await site.freeze(returning + site.pids((0, 0), (0, 1), (0, 2), (2, 0), (2, 1)))
    await asyncio.sleep(3)
    words = ["lock", "--all", "--reason", "divers", "--json", "--dir", site.site]
    command = await asyncio.create_subprocess_exec(TIDAL, *words, stdout=PIPE, stderr=DEVNULL)
    await (command.wait() if IS_CONTROL else asyncio.sleep(0.3))
    send(returning, signal.SIGCONT)
    told = results({"answer": json.loads((await command.communicate())[0])})
    await asyncio.sleep(2)
    locked = {lock["turbine"] for lock in (await site.get(0, "/locks"))["locks"]}
    if 3 not in locked:
        raise CannotSetUp(f"the sound turbine was not locked: {told}")
    wrong = [one["turbine"] for one in told if one["outcome"] == "refused" and one["turbine"] in locked]
    return wrong, f"the command said {[(one['outcome'], one.get('reason')) for one in told]}, and turbines {sorted(locked)} are locked"


run(main)
