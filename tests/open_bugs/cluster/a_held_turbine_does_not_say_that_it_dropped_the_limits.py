"""A held turbine gets a stop with a lower power limit and a higher speed limit. If the answer is
`saved`, the lower limit must be in force, or the answer must say that it is not (docs/api.md).

--control leaves out the speed limit."""

import asyncio
import signal

from _site import IS_CONTROL, replicas, results, run, say, send_signal, told


async def case(trial):
    site = trial.site
    rated = (await trial.row(0))["speed_limit_urad_s"]
    await trial.set(0, speed_limit_urad_s=rated * 4 // 5)
    await site.switch_off(site.gateways[1])
    send_signal(site.running(*replicas(0)), signal.SIGKILL)
    await trial.row(0, lambda it: it.get("awaits_locks") and it["whole_replicas"] == 3, "a hold", 0)
    await asyncio.sleep(0.5)
    body = {"turbines": [0], "run": False, "power_limit_w": 50_000}
    body |= {} if IS_CONTROL else {"speed_limit_urad_s": rated}
    say(told(order := await trial.call("/setpoints", body, 0)))
    await asyncio.sleep(0.6)
    limit_w, [result] = (await trial.row(0, gateway=0))["power_limit_w"], results(order)
    outcome, detail = result["outcome"], result.get("detail", "")
    text = f"a stop with 50000 W is {outcome} ({detail!r}), and the limit is {limit_w} W"
    trial.demand(outcome != "saved" or limit_w == 50_000 or "only the stop" in detail, text)
    return text


run(case, turbines=2, hosts=3)
