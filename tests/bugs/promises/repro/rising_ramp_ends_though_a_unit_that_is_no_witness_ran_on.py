#!/usr/bin/env python3
"""The export limit of nine turbines is raised by a ramp of half an hour. The replicas of eight units are killed and cold-start, while the ninth runs on.
The farm must keep to the ramp. With --control it is the first that runs on."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=9, hosts=3).up()
    await site.call(0, "/export-limit", {"limit_w": 900_000, "ramp_w_s": 10**9})
    await asyncio.sleep(10)
    await site.call(0, "/export-limit", {"limit_w": 3_600_000, "ramp_w_s": 1500})
    units = range(1, 9) if IS_CONTROL else range(8)
    await site.freeze(pids := site.pids(*((turbine, seat) for turbine in units for seat in range(3))))
    send(pids, signal.SIGKILL)
    await asyncio.sleep(2)
    await need(site.is_whole, "the cold starts")
    await site.call(0, "/restart", {"turbines": "all"})
    await asyncio.sleep(25)
    status = await site.get(0, "/export-limit")
    return status["target_w"] > 1_100_000, f"27 s into the ramp the state is {status['state']}, the target {status['target_w']} W, and the output {status['output_w']} W"


run(main)
