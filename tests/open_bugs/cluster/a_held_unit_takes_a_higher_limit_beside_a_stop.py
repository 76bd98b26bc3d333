"""A turbine awaits its locks, as one gateway is down. It must take no higher limit.

--control sends the limit without a stop beside it."""

import asyncio
import signal

from _site import IS_CONTROL, Broken, replicas, run, say, send_signal, told


async def case(t):
    site = t.site
    await t.set(0, power_limit_w=100_000)
    await site.switch_off(("gateway", 1))
    send_signal(site.running(*replicas(0)), signal.SIGKILL)
    await t.row(
        0, lambda row: row.get("awaits_locks") and row["whole_replicas"] == 3, "the hold", gateway=0
    )
    await asyncio.sleep(0.5)
    say(
        told(
            await t.call(
                "/setpoints",
                {"turbines": [0], "power_limit_w": 500_000}
                | ({} if IS_CONTROL else {"run": False}),
                0,
            )
        )
    )
    await asyncio.sleep(0.5)
    row = await t.row(0, gateway=0)
    if row["power_limit_w"] > 100_000:
        raise Broken(
            "a turbine that awaits its locks raised its limit from 100000 to "
            f"{row['power_limit_w']} W"
        )
    return "the limit stayed"


run(case, turbines=4)
