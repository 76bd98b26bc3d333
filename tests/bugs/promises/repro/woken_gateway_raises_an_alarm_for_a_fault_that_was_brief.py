#!/usr/bin/env python3
"""The second gateway is restarted, and is away for about a second, where `gateway_lost` needs three. In that second the first gateway
is paused, for 6 s. When it wakes it must raise no alarm about the second, which has long been back. With --control its pause begins
when the second is back."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, now, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    paused, left = site.pids(("gateway", 0)), now()
    await site.terminate("g1")
    await asyncio.sleep(0.6)
    await site.freeze([] if IS_CONTROL else paused)
    site.start("g1")
    await need(lambda: site.get(1, "/gateways"), "the gateway")
    if (away := now() - left) > 2:
        raise CannotSetUp("the restart took too long")
    await asyncio.sleep(0.5)
    await site.freeze(paused)
    await asyncio.sleep(6)
    send(paused, signal.SIGCONT)
    await asyncio.sleep(3)
    listed = (await need(lambda: site.get(0, "/alarms?show=all"), "the alarms"))["alarms"]
    wrong = [(one["id"], one["state"]) for one in listed if one["id"].startswith("gateway_lost-1-")]
    return bool(wrong), f"the second gateway was away for {away:.1f} s, and its alarms are {wrong}"


run(main)
