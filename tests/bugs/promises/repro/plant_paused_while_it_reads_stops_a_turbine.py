#!/usr/bin/env python3
"""The plant is paused for 20 s, at a moment at which one of its turbines is reading its socket. To find such a moment
the plant is stopped for a millisecond now and then. Cycles that the plant sleeps through must stop nothing.
With --control the pause begins while no turbine is reading. The site has `ride_through_ms = 0`."""
import asyncio
import platform
import random
import signal
from pathlib import Path

from lab import IS_CONTROL, PLANT, CannotSetUp, Site, run, send

RECVMMSG = {"x86_64": "299", "aarch64": "243"}[platform.machine()]


async def main(folder):
    site = Site(folder, turbines=12, hosts=3)
    config = site.site / "array.toml"
    config.write_text(config.read_text().replace("ride_through_ms = 500", "ride_through_ms = 0"))
    site.tidal("init", site.site)
    await site.up()
    await asyncio.sleep(2)
    plant = site.children(PLANT)
    for attempt in range(1, 2000):
        await site.freeze(plant)
        calls = [file.read_text().split()[0] for pid in plant for file in Path(f"/proc/{pid}/task").glob("*/syscall")]
        if (RECVMMSG in calls) != IS_CONTROL:
            break
        send(plant, signal.SIGCONT)
        await asyncio.sleep(random.uniform(0.03, 0.05))
    else:
        raise CannotSetUp("the plant was never caught reading")
    if any(row["state"] == "safe_stop" for row in await site.rows()):
        raise CannotSetUp("a turbine stopped before the pause")
    await asyncio.sleep(20)
    send(plant, signal.SIGCONT)
    await asyncio.sleep(3)
    rows = await site.rows()
    stopped = [row["turbine"] for row in rows if row["state"] == "safe_stop"]
    return bool(stopped), f"paused at attempt {attempt}; turbines in a safe stop: {stopped}; missed cycles: {[row['missed_cycles'] for row in rows]}"


run(main)
