#!/usr/bin/env python3
"""The export limit is raised by a ramp of half an hour. Two hosts of four reboot, so some units cold-start and the others run on. A gateway is then
restarted until it shows that ramp as over, 15 times at most, and the other stops. The farm must keep to the ramp. With --control no host reboots."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=6, hosts=4).up()
    await site.call(0, "/export-limit", {"limit_w": 600_000, "ramp_w_s": 10**9})
    await asyncio.sleep(10)
    await site.call(0, "/export-limit", {"limit_w": 2_400_000, "ramp_w_s": 1000})
    before = [row["formation"] for row in await site.rows()]
    if not IS_CONTROL:
        await site.kill("h0", "h1")
        await asyncio.sleep(1)
        site.start("h0", "h1")
        await need(site.is_whole, "the cold starts")
        await site.call(0, "/restart", {"turbines": "all"})
    restarted = [row["turbine"] for row in await site.rows() if row["formation"] != before[row["turbine"]]]
    if len(restarted) == site.turbines or (await site.get(0, "/export-limit"))["state"] != "ramping":
        raise CannotSetUp("the ramp ended with the reboot")
    for restarts in range(1, 16):
        await site.terminate("g1")
        site.start("g1")
        await need(site.is_whole, "the gateway")
        if (await site.get(1, "/export-limit"))["state"] == "limited":
            break
    targets = [(await site.get(gateway, "/export-limit"))["target_w"] for gateway in (0, 1)]
    await site.terminate("g0")
    await asyncio.sleep(8)
    output_w = (await site.get(1, "/export-limit"))["output_w"]
    return output_w > 1.2 * targets[0], f"units {restarted} cold-started; after {restarts} restarts the targets were {targets}; with gateway 1 alone the farm gives {output_w} W"


run(main)
