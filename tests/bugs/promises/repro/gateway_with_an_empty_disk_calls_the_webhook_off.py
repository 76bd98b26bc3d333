#!/usr/bin/env python3
"""A webhook is saved. Both gateways die, and the first starts alone on an empty disk. It must not say that the webhook is off.
With --control it keeps its disk."""
import asyncio

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await site.saved(0, "/webhook", {"url": "http://127.0.0.1:9/hook"})
    await site.kill(*site.gateways)
    if not IS_CONTROL:
        site.write_disks({("gateway", 0): {}})
    site.start("g0")
    await need(lambda: site.rows(0), "the gateway")
    await asyncio.sleep(3)
    call = await site.call(0, "/webhook")
    return call["status"] == 200 and "url" not in call["answer"], f"it answers {call['status']} {call['answer']}"


run(main)
