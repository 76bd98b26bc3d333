"""The gateways hear the hosts but cannot reach them, so the farm stays at five times its new limit.
`export_exceeded` is raised and acknowledged. Gateway 1 dies, and gateway 0 is paused for 16 s. The
alarm must stay current.

--control: gateway 0 is paused for 3 s.
"""

import asyncio
import signal

from _site import CONTROL, need, run, saved, send_signal, until


async def case(site):
    async def alarm():
        alarms = (await site.get(0, "/alarms")).get("alarms", [])
        return next((one for one in alarms if one["kind"] == "export_exceeded"), None)

    async def has_gone():
        return await site.get(0, "/alarms") and not await alarm()

    async def is_at_power():
        return (await site.get(0, "/export-limit"))["output_w"] > 300_000

    await need(is_at_power, "the farm to produce")
    with site.cut(site.udp(site.gateways, site.hosts)):
        await site.call(0, "/export-limit", {"limit_w": 200_000, "ramp_w_s": 10_000_000})
        raised = await need(alarm, "the alarm", 30)
        await saved(site, 0, f"/alarms/{raised['id']}/acknowledge", {})
        await site.switch_off(("gateway", 1))
        await site.freeze(pids := site.children(("gateway", 0)))
        await asyncio.sleep(3 if CONTROL else 16)
        send_signal(pids, signal.SIGCONT)
        is_cleared = await until(has_gone, 9)
        shown = await site.get(0, "/export-limit")
    state = "cleared" if is_cleared else "current"
    return is_cleared, f"the alarm is {state} at a mean of {shown['mean_w']} W, for 200000 allowed"


run(case)
