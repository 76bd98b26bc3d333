#!/usr/bin/env python3
"""A gateway hangs in the middle of a switch of the control law. The engineer takes the switch back at the
other gateway, and gets 200. The law must stay when the first gateway wakes.
With --control the gateway hangs just before it gets the switch."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def law():
        return (await site.row(0, 1)).get("law")

    first = await need(law, "the law")
    other = next(one["name"] for one in (await site.get(1, "/laws"))["laws"] if one["name"] != first)
    gateway = site.children("g0")
    if IS_CONTROL:
        await site.freeze(gateway)
    switch = asyncio.create_task(site.call(0, "/laws/switch", {"turbines": [0], "law": other}))
    await asyncio.sleep(0.03)
    await site.freeze(gateway)
    await asyncio.sleep(2)
    if switch.done() or (not IS_CONTROL and await law() != other):
        raise CannotSetUp("the gateway did not hang in the middle of the switch")
    if (back := await site.call(1, "/laws/switch", {"turbines": [0], "law": first}))["status"] != 200:
        raise CannotSetUp(f"the switch back got {back['answer']}")
    await asyncio.sleep(4)
    before = await law()
    send(gateway, signal.SIGCONT)
    await asyncio.sleep(4)
    after = await law()
    return after != first, f"the law is {before} before the gateway wakes, and {after} after; it answered {(await switch)['status']}"


run(main)
