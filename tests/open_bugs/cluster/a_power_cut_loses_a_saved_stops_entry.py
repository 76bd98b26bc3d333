"""A stop is answered `saved`, and the power fails at once. The trail must then say that it was
saved, and by whom (C5). Each sync of the gateways takes 0.2 s.

--control: the power fails three seconds later.
"""

import asyncio

from _site import IS_CONTROL, need, run


async def case(trial):
    site = trial.site
    with site.skewed("sync", 0.2, *site.gateways):
        await trial.set(0, gateway=0, run=False)
        await asyncio.sleep(3 * IS_CONTROL)
        await site.switch_off()
    await trial.reboot(list(site.addresses))
    await need(site.is_whole, "the site to come back")
    await asyncio.sleep(5)
    entries = (await trial.must("/audit?turbine=0"))["entries"]
    shown = [(entry["who"], entry["action"], entry["outcome"]) for entry in entries]
    trial.demand(
        any((who, outcome) == ("site token", "saved") for who, _, outcome in shown),
        f"of a saved stop the trail has only {shown}",
    )


run(case, turbines=1, hosts=3, controlled=True)
