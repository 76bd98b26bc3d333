"""Gateway 1 is killed while a turbine is on its way back from a stop, and later restarted in order.
Gateway 0 runs throughout. Its energy and losses must not grow faster than the rated power.

--control: gateway 1 is not killed.
"""

import asyncio
import time

from _site import CONTROL, need, now, run, saved

OTHER = "gateway", 1
RATED_KW = 500


async def potential_kwh(site):
    report = (await saved(site, 0, "/report?turbine=0"))["answer"]
    return report["energy_kwh"] + sum(report["lost_kwh"].values())


async def case(site):
    async def is_generating():
        return (await site.row(0)).get("state") == "generating"

    await need(is_generating, "the turbine to generate")
    await asyncio.sleep(3)
    await saved(site, 0, "/setpoints", {"turbines": [0], "run": False})
    await asyncio.sleep(12)
    await saved(site, 0, "/setpoints", {"turbines": [0], "run": True, "power_limit_w": 200_000})
    if not CONTROL:
        await site.switch_off(OTHER)
        site.switch_on(OTHER)
    await asyncio.sleep(20)

    began, before = now(), await potential_kwh(site)
    await site.shut_down(OTHER)
    site.switch_on(OTHER)
    await need(site.is_whole, "gateway 1 to return")
    await asyncio.sleep(1)
    grown = await potential_kwh(site) - before
    most = RATED_KW * (now() - began + 1) / 3600  # a report may be a second old
    return grown > most, f"energy and losses grew by {grown:.2f} kWh, of a possible {most:.2f}"


# All must fall into the ten minutes in which the site starts.
if (left_s := 600 - time.time() % 600) < 55:
    time.sleep(left_s + 2)
run(case)
