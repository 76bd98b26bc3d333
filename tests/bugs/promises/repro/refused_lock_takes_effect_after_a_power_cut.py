#!/usr/bin/env python3
"""Two hosts are down, so a lock is refused with `no_majority`. The gateways die just after that answer, and
everything comes back with its own disk. A refused lock must never take effect.
With --control the gateways die a second after the answer."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, outcome, results, run, send, until


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await site.kill("h1", "h2")
    await asyncio.sleep(2)
    gateways = site.children(*site.gateways)
    call = await site.call(0, "/lock", {"turbines": [0], "reason": "divers"})
    await asyncio.sleep(1 if IS_CONTROL else 0)
    send(gateways, signal.SIGSTOP)
    if outcome(call) != "refused":
        raise CannotSetUp(f"the lock got {call['answer']}")
    await site.kill()
    await site.up()

    async def locks():
        return (await site.get(0, "/locks")).get("locks")

    await asyncio.sleep(1)
    found = await until(locks, 7)
    return bool(found), f"the lock was answered {call['status']} refused ({results(call)[0]['reason']}); now the locks are {found}"


run(main)
