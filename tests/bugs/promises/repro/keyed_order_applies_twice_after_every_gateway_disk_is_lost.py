#!/usr/bin/env python3
"""O1, O2. A keyed change is saved. Both gateways then lose their disks, and
come back. Someone sets another value, and the first client repeats its change. It must not
apply again. The control keeps the disks."""

import asyncio

import lab


async def main(folder):
    site = await lab.Site(folder, turbines=3, hosts=3).up()
    order = {"turbines": [0], "power_limit_w": 450_000}
    await asyncio.sleep(1)
    first = await site.call(0, "/setpoints", order, key="raise-0")
    if lab.outcome(first) != "saved":
        raise lab.CannotSetUp(f"the first attempt is {lab.results(first)}")
    await site.kill(*lab.GATEWAYS)
    site.write_disks({} if lab.IS_CONTROL else {("gateway", 0): {}, ("gateway", 1): {}})
    site.start(*lab.GATEWAYS)
    await lab.need(site.is_whole, "the gateways to come back")
    await site.saved(1, "/setpoints", {"turbines": [0], "power_limit_w": 100_000})
    await asyncio.sleep(5)  # until the unit has forgotten the request itself
    repeat = await site.call(1, "/setpoints", order, key="raise-0")
    await asyncio.sleep(1)
    limit_w = (await site.row(0))["power_limit_w"]
    revisions = [lab.results(call)[0].get("revision") for call in (first, repeat)]
    return limit_w != 100_000, f"the two attempts got the revisions {revisions}; the later 100000 W is now {limit_w}"


lab.run(main)
