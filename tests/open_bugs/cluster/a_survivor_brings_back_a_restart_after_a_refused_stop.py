"""Latched turbines are restarted one after another, and two hosts lose power meanwhile. The
operator then orders all to stop. Ten seconds later the hosts are back. A turbine that was still
latched, and whose stop was refused for that reason, must not start by itself (O9, P6).

--control: the hosts lose power before the first restart.
"""

import asyncio
import signal

from _site import IS_CONTROL, results, run, say, send_signal

TURBINES = list(range(12))


async def case(trial):
    site = trial.site
    lost = site.hosts[1:]
    async with trial.paused(*site.nodes_on(*lost)):
        await asyncio.sleep(1.2)
    await trial.whole()
    await asyncio.sleep(2)

    pids, restarts = site.children(*lost), []
    if IS_CONTROL:
        send_signal(pids, signal.SIGSTOP)
    for turbine in TURBINES:
        restarts.append(asyncio.create_task(site.call(0, "/restart", {"turbines": [turbine]})))
        await asyncio.sleep(0.005)
    await site.switch_off(*lost)
    told = [results(await each)[0] for each in restarts]
    await asyncio.sleep(2)
    stops = results(await site.call(0, "/setpoints", {"turbines": TURBINES, "run": False}))
    await asyncio.sleep(10)
    before = await site.rows()

    site.switch_on(*lost)
    await trial.whole()
    await asyncio.sleep(1)
    after = await site.rows()
    started = [n for n in TURBINES if "stop" in before[n] and "stop" not in after[n]]
    for n in started:
        say("restart:", told[n], "stop:", stops[n])
        say("before:", {key: before[n].get(key) for key in ("state", "revision", "stop")})
        say("after:", {key: after[n].get(key) for key in ("state", "revision", "run")})
    trial.demand(
        not started,
        f"turbines {started} started by themselves 12 s after a restart that was not answered "
        "as saved, though a stop had since been refused as no_majority",
    )


run(case, turbines=len(TURBINES), hosts=3)
