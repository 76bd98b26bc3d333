#!/usr/bin/env python3
"""An order to run a locked turbine is refused, and repeated under its idempotency key. The trail must not call it done.
With --control the repeat has a new key. Belongs in tests/bugs/promises/repro."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, outcome, run


async def main(folder):
    site, one = await Site(folder, turbines=1, hosts=3).up(), {"turbines": [0]}
    await site.saved(0, "/lock", one | {"reason": "divers"})
    await asyncio.sleep(1)
    body = one | {"run": True, "known_stops": (await site.get(0, "/cycles"))["known_stops"]}
    for key in "first", "second" if IS_CONTROL else "first":
        if outcome(call := await site.call(0, "/setpoints", body, key=key)) != "refused":
            raise CannotSetUp(f"the order got {call['answer']}")
        await asyncio.sleep(0.5)
    entries = [(one["before"], one["after"], one["outcome"]) for one in (await site.get(1, "/audit"))["entries"] if one["action"] == "setpoints"]
    return any(said != "refused" for *_, said in entries), f"both calls were refused, and the trail has {entries}"


run(main)
