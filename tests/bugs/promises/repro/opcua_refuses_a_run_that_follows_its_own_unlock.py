#!/usr/bin/env python3
"""With no fault, an OPC UA client locks a turbine, unlocks it, and orders it to run, each after a Good answer to the last. Nobody else gives
an order, so each run must be Good. With --control it waits half a second after the unlock."""
import asyncio
import collections

from bridge import start_bridge
from lab import IS_CONTROL, CannotSetUp, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    ask, _ = await start_bridge(site)
    answers = collections.Counter()
    for _ in range(20):
        locked = await ask("call", "Turbine/0", "Lock", "divers")
        await asyncio.sleep(0.5)
        if (locked, unlocked := await ask("call", "Turbine/0", "Unlock")) != ("Good", "Good"):
            raise CannotSetUp(f"the lock got {locked}, and the unlock {unlocked}")
        await asyncio.sleep(0.5 if IS_CONTROL else 0)
        answers[await ask("write", "Turbine/0/Run", True)] += 1
    last = (folder / "bridge.txt").read_text().splitlines()[-1:]
    return set(answers) != {"Good"}, f"the runs got {dict(answers)}. The bridge's log ends with {last}"


run(main)
