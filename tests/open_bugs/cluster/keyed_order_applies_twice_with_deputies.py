"""At a site with deputies, a keyed limit is saved, and then a lower one. Both gateways lose their
disks. A repeat of the first must not apply again (O2).

--control: the site has no deputies.
"""

import asyncio

from _site import IS_CONTROL, Trial, run, say, told


async def case(trial: Trial) -> None:
    site = trial.site
    order = {"turbines": [0], "power_limit_w": 400_000}
    await trial.must("/setpoints", order, key="first")
    await trial.set(0, power_limit_w=100_000)
    await asyncio.sleep(2)  # until the unit has forgotten its receipt
    await trial.reboot(site.gateways, {gateway: {} for gateway in site.gateways})
    await trial.whole()
    say(told(await trial.call("/setpoints", order, key="first")))
    limit_w = (await trial.settled(0))["power_limit_w"]
    trial.demand(limit_w == 100_000, f"the repeat raised the later limit to {limit_w} W")


run(case, turbines=1, hosts=3, horizon=0 if IS_CONTROL else 3)
