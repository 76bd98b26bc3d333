"""Turbine 0 has a latched stop, and the plant is restarted in good order. Later the three hosts
reboot, while the plant and the gateways run on and no disk is lost. Both units must keep one time,
so that an order for both starts in one cycle (O4).

--control: turbine 0 is restarted before the hosts reboot.
"""

import asyncio

from _site import IS_CONTROL, PLANT, results, run, say


async def case(trial):
    site = trial.site
    await trial.latch(0)
    await site.shut_down(PLANT)
    site.switch_on(PLANT)
    await trial.whole()
    await asyncio.sleep(2)
    if IS_CONTROL:
        await trial.must("/restart", {"turbines": [0]})
        await asyncio.sleep(1)
    say("cycles before the reboot:", (await trial.must("/cycles"))["cycles"])

    await trial.reboot(site.hosts)
    await trial.whole()
    await trial.call("/restart", {"turbines": [0, 1]})
    await asyncio.sleep(5)
    cycles = (await trial.must("/cycles"))["cycles"]
    say("cycles after it:", cycles)

    order = {"turbines": [0, 1], "power_limit_w": 300_000}
    plain = results(await trial.call("/setpoints", order))
    start = (await trial.must("/cycles"))["cycles"][0] + 30
    timed = results(await trial.call("/setpoints", order | {"start_cycle": start}))
    say("a plain order:", plain)
    say(f"an order for cycle {start}:", timed)
    trial.demand(
        abs(cycles[0] - cycles[1]) < 100,
        f"the units are {cycles[0] - cycles[1]} cycles apart; an order for both in cycle {start} "
        f"got {[one.get('reason') or one.get('start_cycle') for one in timed]}",
    )


run(case, turbines=2, hosts=3)
