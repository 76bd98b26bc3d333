"""The plant and the hosts come back on empty disks, and are then restarted once more. The gateways
keep their disks, and one restarts. The turbine stands still, so its energy must not grow.

--control: the plant and the hosts keep their disks.
"""

import asyncio

from _site import CONTROL, PLANT, need, run, saved


async def energy_kwh(site):
    return (await saved(site, 0, "/report?turbine=0"))["answer"]["energy_kwh"]


async def case(site):
    async def is_measured():
        return "power_w" in await site.row(0)

    machines = [PLANT, *site.hosts]
    await asyncio.sleep(15)
    await site.switch_off(*machines)
    await asyncio.sleep(1.5)
    before = await energy_kwh(site)
    if not CONTROL:
        site.write_disks(dict.fromkeys(site.nodes_on(*machines), {}))
    site.switch_on(*machines)
    await need(is_measured, "the turbine to be heard")
    await asyncio.sleep(3)

    for machine in machines:
        await site.shut_down(machine)
    await asyncio.sleep(1)
    site.switch_on(*machines)
    await need(is_measured, "the turbine to be heard again")
    await asyncio.sleep(2)
    await site.shut_down(("gateway", 1))
    site.switch_on(("gateway", 1))
    await asyncio.sleep(4)
    after = await energy_kwh(site)
    return after > before + 0.3, f"{before:.2f} kWh became {after:.2f} while the turbine stood"


run(case)
