#!/usr/bin/env python3
"""An alarm is shelved for 24 h. The whole site is then without power for 20 h: every machine's wall clock has gone on by that much when it
starts. The shelving must end within 24 h of the order. With --control the power is back at once."""
import asyncio

from lab import IS_CONTROL, Site, need, run

HOUR_MS = 3_600_000


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()
    await site.kill("h2")

    async def lost_host():
        return next((one for one in (await site.get(0, "/alarms?show=all")).get("alarms", []) if one["kind"] == "host_lost"), None)

    name = (await need(lost_host, "the alarm"))["id"]
    promised_ms = (await site.saved(0, f"/alarms/{name}/shelve", {"for_s": 24 * 3600}))["answer"]["shelved"]["until_utc_ms"]
    await site.kill()
    for machine in site.machines.values():
        machine.set("wall", 0 if IS_CONTROL else 20 * 3600)
    await site.up()
    await asyncio.sleep(3)
    until_ms = (await lost_host()).get("shelved", {}).get("until_utc_ms", 0)
    hours = 24 + (until_ms - promised_ms) / HOUR_MS
    return hours > 24.1, f"a shelving for 24 h now ends {hours:.1f} h after it was ordered"


run(main)
