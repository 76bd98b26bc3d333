#!/usr/bin/env python3
"""The only gateway is down for a while. It starts with its clock two days ahead, then with it five days ahead, and then with
the clock right. The day must have the energy of the downtime. With --control the clock is never wrong."""
import asyncio
import time

from lab import IS_CONTROL, CannotSetUp, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, gateways=1, preload=True).up()
    day = time.strftime("%F", time.gmtime())

    async def meter_kwh():
        return (meters := site.meters()) and meters[1][0] / 3.6e6

    async def start_gateway():
        site.start("g0")
        await need(site.is_whole, "the gateway", 5)
        await asyncio.sleep(2)

    await need(meter_kwh, "the turbine to produce", 12)
    await site.terminate("g0")
    before_kwh = await need(meter_kwh, "the meter")
    await asyncio.sleep(20)  # far more than is read under the wrong clocks
    downtime_kwh = await need(meter_kwh, "the meter") - before_kwh
    for days in (2, 5):
        with site.skewed("wall", 0 if IS_CONTROL else days * 86400, "g0"):
            await start_gateway()
            await site.terminate("g0")
    await start_gateway()
    shown_kwh, all_kwh = (await site.get(0, f"/report?day={day}"))["energy_kwh"] or 0, await need(meter_kwh, "the meter")
    if day != time.strftime("%F", time.gmtime()):
        raise CannotSetUp("midnight has passed")
    return all_kwh - shown_kwh > downtime_kwh, f"the day shows {shown_kwh:.2f} of {all_kwh:.2f} kWh; the downtime had {downtime_kwh:.2f}"


run(main)
