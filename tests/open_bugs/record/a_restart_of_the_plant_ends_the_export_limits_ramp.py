#!/usr/bin/env python3
"""A rising export limit loses its ramp while the plant is off, though every gateway and host runs.

The limit rises from 0.4 to 1.8 MW at 5 kW/s, which takes 280 s. The plant is stopped in order for
16 s. With --control it is back after 5 s, before the units forget their last allowances."""
import asyncio

from _site import CONTROL, PLANT, now, run, saved

LOW_W, HIGH_W, RAMP_W_S = 400_000, 1_800_000, 5_000


async def case(site):
    await saved(site, 0, "/export-limit", {"limit_w": LOW_W, "ramp_w_s": 10**8})
    await asyncio.sleep(4)
    raised = await saved(site, 0, "/export-limit", {"limit_w": HIGH_W, "ramp_w_s": RAMP_W_S})
    await asyncio.sleep(2)
    await site.shut_down(PLANT)
    await asyncio.sleep(5 if CONTROL else 16)
    site.switch_on(PLANT)
    await asyncio.sleep(14)
    status = (await saved(site, 0, "/export-limit"))["answer"]
    allowed_w = round(LOW_W + RAMP_W_S * (now() - raised["sent"]))
    alarms = [alarm["kind"] for alarm in (await site.get(0, "/alarms"))["alarms"]]
    return status["output_w"] > 1.2 * allowed_w, (
        f"the ramp allows {allowed_w} W, and the farm gives {status['output_w']} W; "
        f"the target is {status['target_w']} W, and the alarms are {alarms}"
    )


run(case, turbines=4)
