#!/usr/bin/env python3
"""A gateway loses its link to the hosts for 2.5 s in the middle of a switch of the control law. The switch is taken
back at the other gateway, which answers 200. The law must stay when the link returns.
With --control the link returns before the switch is taken back."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, need, now, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def law():
        return (await site.row(0, 1)).get("law")

    async def take_back():
        if await law() != other or (await site.call(1, "/laws/switch", {"turbines": [0], "law": first}))["status"] != 200:
            raise CannotSetUp("the law was not switched there and back")

    first = await need(law, "the law")
    other = next(one["name"] for one in (await site.get(1, "/laws"))["laws"] if one["name"] != first)
    with site.cut(site.udp(site.hosts, ["g0"])):
        began = now()
        switch = asyncio.create_task(site.call(0, "/laws/switch", {"turbines": [0], "law": other}))
        await asyncio.sleep(0.7)
        if not IS_CONTROL:
            await take_back()
        await asyncio.sleep(began + 2.5 - now())
    await asyncio.sleep(1)
    if IS_CONTROL:
        await take_back()
    await asyncio.sleep(2)
    return await law() != first, f"after the switch back to {first} the law is {await law()}; the first call got {(await switch)['status']}"


run(main)
