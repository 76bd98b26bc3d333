#!/usr/bin/env python3
"""A unit's three replicas stall for 1.5 s, which latches a stop, and a client restarts the turbine as soon as it can. That happens at eight
turbines. History must have each restart. With --control the client waits half a second."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, outcome, run, send, until


async def main(folder):
    site = await Site(folder, turbines=8, hosts=3).up()
    await asyncio.sleep(2)

    async def stall_and_restart(turbine):
        async def restart():
            return outcome(await site.call(0, "/restart", {"turbines": [turbine]})) == "saved"

        await asyncio.sleep(turbine * 0.213)
        await site.freeze(replicas := site.pids(*((turbine, seat) for seat in range(3))))
        await asyncio.sleep(1.5)
        send(replicas, signal.SIGCONT)
        await asyncio.sleep(0.5 if IS_CONTROL else 0)
        await until(restart, 5, 0.01) or await need(restart, "the restart")
        await asyncio.sleep(4)
        return [one["kind"] for one in (await site.get(0, f"/turbines/{turbine}/history"))["events"] if one["kind"] in ("stop", "restart")]

    events = await asyncio.gather(*map(stall_and_restart, range(8)))
    return any("restart" not in kinds for kinds in events), f"each turbine's restart was saved, and their histories have {events}"


run(main)
