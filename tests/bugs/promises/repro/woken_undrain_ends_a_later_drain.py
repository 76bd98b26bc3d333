#!/usr/bin/env python3
"""A gateway hangs for 0.8 s in the middle of an undrain, which the units decide. The host is drained anew at the
other gateway, which answers 200. It must stay drained. With --control the hang lasts for 2 s."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, now, run, send


async def main(folder):
    site = await Site(folder, turbines=6, hosts=3).up()

    async def drained():
        return sum([one["drained"] for turbine in range(site.turbines) for one in (await site.row(turbine, 1))["replicas"]])

    await site.call(1, "/hosts/0/drain", {})
    await asyncio.sleep(0.3)
    gateway, began = site.children("g0"), now()
    undrain = asyncio.create_task(site.call(0, "/hosts/0/undrain", {}))
    await asyncio.sleep(0.02)
    await site.freeze(gateway)
    await asyncio.sleep(0.2)
    if undrain.done() or await drained() or (await site.call(1, "/hosts/0/drain", {}))["status"] != 200:
        raise CannotSetUp("the host was not undrained and drained again during the hang")
    await asyncio.sleep(began + (2 if IS_CONTROL else 0.8) - now())
    send(gateway, signal.SIGCONT)
    await asyncio.sleep(2)
    return await drained() < site.turbines, f"{await drained()} of {site.turbines} replicas are drained; the undrain got {(await undrain)['status']}"


run(main)
