"""The plant and two of six hosts are rebooted in good order, and keep their disks. Afterwards a
change must still start in one cycle everywhere (O4), and a stop must have its true time (S6).

--control reboots the plant and one host."""

import asyncio
import time

from _site import IS_CONTROL, PLANT, need, results, run, say, told


async def case(trial):
    site = trial.site
    hosts = [("host", number) for number in site.hosts_of(0)][: 1 if IS_CONTROL else 2]
    for machine in [PLANT, *hosts]:
        await site.shut_down(machine)
    site.switch_on(*hosts)
    await asyncio.sleep(1)
    site.switch_on(PLANT)
    await trial.whole()
    await asyncio.sleep(2)
    body = {"turbines": [0, 1, 2, 3], "power_limit_w": 300_000}
    say(told(order := await trial.call("/setpoints", body)))
    starts = [one["start_cycle"] for one in results(order)]

    async def stops():
        return (await site.get(0, "/stops")).get("stops")

    await trial.latch(0)
    dates = [one["utc_ms"] or 0 for one in await need(stops, "the stop's recording")]
    ahead_s = max(dates) / 1000 - time.time()
    text = f"one order starts in cycles {starts}, and a stop is dated {ahead_s:+.0f} s from now"
    trial.demand(max(starts) - min(starts) < 100 and ahead_s < 60, text)
    return text


run(case, turbines=4, hosts=6)
