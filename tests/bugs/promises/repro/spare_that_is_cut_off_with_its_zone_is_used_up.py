#!/usr/bin/env python3
"""The switch of a zone of three hosts and a spare fails for longer than `spare_after_s`. No machine restarts. The
four ports then come up half a second apart, the spare's third. No spare may take over for a lost zone, so it must
still be there for a host that dies later. With --control the spare is on another switch, and is never cut off."""
import asyncio
from contextlib import ExitStack

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=3, hosts=9, spares=1, zones=3, spare_after_s=5).up()

    async def moved():
        rows = [await site.row(turbine) for turbine in range(site.turbines)]
        return [row["turbine"] for row in rows if any(one["host"] == 9 for one in row["replicas"])]

    ports = {machine: ExitStack() for machine in ["h0", "h3", "h9", "h6"]}
    await asyncio.sleep(5)  # the wait from the spare's own start
    for machine, port in sorted(ports.items(), reverse=True):
        others = [other for other in site.address if other != machine]
        if machine != "h9" or not IS_CONTROL:
            port.enter_context(site.cut(site.udp([machine], others), site.udp(others, [machine])))
    await asyncio.sleep(8)
    for port in ports.values():
        port.close()
        await asyncio.sleep(0.5)
    await asyncio.sleep(2)
    await need(site.is_whole, "the zone to return")
    after = await moved()
    await site.kill("h1")
    await asyncio.sleep(10)
    whole = [row["whole_replicas"] for row in await site.rows()]
    return bool(after), f"turbines with a replica on the spare after the outage: {after}; whole replicas 10 s after host 1 then died: {whole}"


run(main)
