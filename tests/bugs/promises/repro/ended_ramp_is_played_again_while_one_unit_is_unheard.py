#!/usr/bin/env python3
"""The export limit of nine turbines is raised by a slow ramp. All the units cold-start, which ends the ramp, and the farm rises to the limit. The last
unit then falls silent, and the gateways are restarted one at a time. The ramp is over, so the target must stay. With --control that unit is heard."""
import asyncio
import signal

from lab import IS_CONTROL, Site, need, run, send


async def main(folder):
    site = await Site(folder, turbines=9, hosts=3).up()

    def replicas(units):
        return site.pids(*((turbine, seat) for turbine in units for seat in range(3)))

    async def is_at_limit():
        status = await site.get(0, "/export-limit")
        return status["state"] == "limited" and status["output_w"] > 2_500_000 and status

    await site.call(0, "/export-limit", {"limit_w": 900_000, "ramp_w_s": 10**9})
    await asyncio.sleep(6)
    await site.call(0, "/export-limit", {"limit_w": 3_600_000, "ramp_w_s": 500})
    await site.freeze(pids := replicas(range(9)))
    send(pids, signal.SIGKILL)
    await asyncio.sleep(2)
    await need(site.is_whole, "the cold starts")
    await site.call(0, "/restart", {"turbines": "all"})
    before = await need(is_at_limit, "the farm to rise", 50)
    if not IS_CONTROL:
        await site.freeze(replicas([8]))
    for gateway in site.gateways:
        await site.terminate(gateway)
        site.start(gateway)
        await asyncio.sleep(4)
    await asyncio.sleep(12)
    after = await site.get(0, "/export-limit")
    shown = [f"{status['state']}, with a target of {status['target_w']} W and an output of {status['output_w']} W" for status in (before, after)]
    return after["target_w"] < 3_600_000, f"the limit was {shown[0]}, and is then {shown[1]}"


run(main)
