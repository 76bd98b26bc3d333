"""The plant is off for 5 s, and comes back on a copy of its disk from when its meter showed less
than half. The turbine produces nothing meanwhile, so its energy must not grow.

--control: the plant keeps its disk.
"""

import asyncio

from _site import CONTROL, PLANT, need, run, saved


async def energy_kwh(site):
    return (await saved(site, 0, "/report?turbine=0"))["answer"]["energy_kwh"] or 0


async def case(site):
    async def has_produced(kwh):
        return await energy_kwh(site) > kwh

    async def is_measured():
        return "power_w" in await site.row(0)

    await need(lambda: has_produced(0.7), "the turbine to produce")
    old = await site.copy_disks(PLANT)
    await need(lambda: has_produced(2), "the turbine to produce more")
    await site.shut_down(PLANT)
    await asyncio.sleep(5)
    before = await energy_kwh(site)
    if not CONTROL:
        site.write_disks(old)
    site.switch_on(PLANT)
    await need(is_measured, "the turbine to be heard")
    await asyncio.sleep(2)
    after = await energy_kwh(site)
    return after > before + 0.3, f"{before:.2f} kWh became {after:.2f} while the turbine stood"


run(case)
