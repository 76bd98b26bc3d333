"""A turbine latches a stop while the gateways are down, and its plant is then restarted in good
order. Once the gateways are back, the stop must have its recording (A6).

--control: the plant is not restarted.
"""

import asyncio

from _site import IS_CONTROL, PLANT, replicas, run, until


async def case(trial):
    site = trial.site
    await asyncio.sleep(3)
    for gateway in site.gateways:
        await site.shut_down(gateway)
    await asyncio.sleep(2)
    async with trial.paused(*replicas(0, 0, 1)):
        await asyncio.sleep(1.2)
    await asyncio.sleep(3)
    if not IS_CONTROL:
        await site.shut_down(PLANT)
        site.switch_on(PLANT)
    site.switch_on(*site.gateways)
    since = (await trial.row(0, lambda row: "stop" in row, "the latched stop"))["stop"]["since"]

    async def recording():
        return (await site.get(0, f"/stops/0-{since}")).get("cycles")

    trial.demand(await until(recording, 10), f"the stop of cycle {since} has no recording")


run(case, turbines=1, hosts=3)
