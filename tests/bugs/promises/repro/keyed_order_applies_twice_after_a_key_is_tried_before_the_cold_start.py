#!/usr/bin/env python3
"""O2. A keyed change is saved. The site loses power, and both gateways their disks. One host boots ten seconds late, and meanwhile
some other keyed change is tried. Later someone sets another value, and the first client repeats its change, within a minute of
the first attempt. It must not apply again. With --control nobody sends a key before the cold start."""
import asyncio

from lab import IS_CONTROL, PLANT, GATEWAYS, CannotSetUp, Site, need, outcome, results, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    order = {"turbines": [0], "power_limit_w": 450_000}
    await asyncio.sleep(1)
    first = await site.call(0, "/setpoints", order, key="raise-0")
    if outcome(first) != "saved":
        raise CannotSetUp(f"the first attempt is {results(first)}")
    await site.kill()
    site.write_disks({("gateway", 0): {}, ("gateway", 1): {}})
    site.start(*GATEWAYS, PLANT, "h0", "h1")
    await asyncio.sleep(10)
    early = not IS_CONTROL and await site.call(0, "/setpoints", {"turbines": [0], "power_limit_w": 300_000}, key="another")
    site.start("h2")
    await need(site.is_whole, "the site to come back")
    await site.saved(1, "/setpoints", {"turbines": [0], "power_limit_w": 100_000})
    await asyncio.sleep(5)  # until the unit has forgotten the request itself
    repeat = await site.call(1, "/setpoints", order, key="raise-0")
    await asyncio.sleep(1)
    limit_w = (await site.row(0))["power_limit_w"]
    told = [call and (outcome(call), results(call)[0].get("revision") or results(call)[0].get("reason")) for call in (first, early, repeat)]
    return limit_w != 100_000, f"the first attempt, the other key and the repeat got {told}; the later 100000 W is now {limit_w}"


run(main)
