#!/usr/bin/env python3
"""A site has two spares, and one stands in for host 0. One of its six controllers hangs for a while. The other
spare must not take over, as fewer than half are silent, and so must be free when host 1 dies.
With --control no controller hangs."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, run, send, until


async def main(folder):
    site = await Site(folder, turbines=6, hosts=3, spares=2, spare_after_s=2).up()

    async def placed():
        rows = [await site.row(turbine) for turbine in range(site.turbines)]
        hosts = [one["host"] for row in rows for one in row["replicas"]]
        return [hosts.count(host) for host in range(5)]

    async def is_replaced(host):
        return (await placed())[host] == 0 and await site.is_whole()

    await site.kill("h0")
    await need(lambda: is_replaced(0), "the first spare")
    await asyncio.sleep(4)
    hung = [] if IS_CONTROL else site.children("h3")[:1]
    await site.freeze(hung)
    await asyncio.sleep(5)
    send(hung, signal.SIGCONT)
    await asyncio.sleep(3)
    after_hang = await placed()
    await site.kill("h1")
    await until(lambda: is_replaced(1), 12)
    return after_hang[4] > 0, f"replicas on hosts 0 to 4: {after_hang} after the hang, and {await placed()} after host 1 has died"


run(main)
