#!/usr/bin/env python3
"""The site runs this build, in format 10. The gateways cannot reach each other for three seconds, and a higher limit is saved through one.
The other's older order may not displace its shares. With --control the format is 11."""
import asyncio

from lab import IS_CONTROL, CannotSetUp, Site, run


async def main(folder):
    site = Site(folder, turbines=4, hosts=3)
    await site.up(**{} if IS_CONTROL else {"TIDAL_ACT_AS_OLDER_BUILD": "1"})
    await asyncio.sleep(1.5)
    await site.kill()
    await site.up()

    async def limit(gateway, watts):
        if (await site.call(gateway, "/export-limit", {"limit_w": watts, "ramp_w_s": 1_000_000}))["status"] != 200:
            raise CannotSetUp("a limit was not saved")

    await limit(0, 400_000)
    await asyncio.sleep(2)
    with site.cut(site.link(*site.gateways)):
        await limit(1, 800_000)
        await asyncio.sleep(3)
    await asyncio.sleep(15)
    shares, shown = [row["export_share_w"] for row in await site.rows(1)], await site.get(1, "/export-limit")
    return min(shares) < 190_000, f"15 s after the link is back, the shares are {shares}, and the limit is {shown['state']}, {shown['limit_w']} W, in force: {shown['in_force']}"


run(main)
