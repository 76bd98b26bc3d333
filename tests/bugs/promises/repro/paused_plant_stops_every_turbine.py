#!/usr/bin/env python3
"""The plant is paused for 20 s, and nothing else fails. Cycles that the plant sleeps through must stop nothing.
With --control it is paused for 2 s. With --no-ride-through the site has `ride_through_ms = 0`."""
import asyncio
import signal
import sys

from lab import IS_CONTROL, PLANT, Site, run, send

PAUSE_S = 2 if IS_CONTROL else 20


async def main(folder):
    site = Site(folder, turbines=3, hosts=3)
    if "--no-ride-through" in sys.argv:
        config = site.site / "array.toml"
        config.write_text(config.read_text().replace("ride_through_ms = 500", "ride_through_ms = 0"))
        site.tidal("init", site.site)
    await site.up()
    await asyncio.sleep(2)
    plant = site.children(PLANT)
    send(plant, signal.SIGSTOP)
    await asyncio.sleep(PAUSE_S)
    send(plant, signal.SIGCONT)
    await asyncio.sleep(3)
    rows = await site.rows()
    stopped = [row for row in rows if row["state"] == "safe_stop" or row["released_stops"]]
    shown = [(row["state"], row["released_stops"], row["missed_cycles"]) for row in rows]
    return bool(stopped), f"after a pause of {PAUSE_S} s (state, stops ridden through, missed cycles): {shown}"


run(main)
