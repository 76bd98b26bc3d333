#!/usr/bin/env python3
"""A turbine stops safely, and the first gateway dies just after it has listed the stop. The turbine is restarted, and 14 s later that
gateway returns. `tidal stops --export` must give the whole recording, which the other gateway has. With --control the gateway dies
before the stop."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await asyncio.sleep(3)

    async def listed():
        return (await site.get(int(IS_CONTROL), "/stops")).get("stops")

    async def is_deciding():
        return (await site.row(0, 1))["whole_replicas"] == 3

    if IS_CONTROL:
        await site.kill("g0")
    await site.freeze(replicas := site.pids((0, 0), (0, 1)))
    (stop,) = await need(listed, "the stop")
    await site.kill("g0")
    send(replicas, signal.SIGCONT)
    await need(is_deciding, "the replicas")
    await site.saved(1, "/restart", {"turbines": [0]})
    await asyncio.sleep(14)
    site.start("g0")
    await need(site.is_whole, "the gateway")
    await asyncio.sleep(3)
    whole = len((await site.get(1, f"/stops/{stop['id']}"))["cycles"])
    if whole < 200:
        raise CannotSetUp(f"the gateway that lived has only {whole} cycles")
    rows = [int(line.split(b",")[0]) - stop["since"] for line in site.tidal("stops", "--export", stop["id"], "--dir", site.site).splitlines()[1:]]
    return len(rows) < whole, f"the command exited with 0 and gave {len(rows)} cycles, {rows[:1]} to {rows[-1:]} from the stop; the other gateway has {whole}"


run(main)
