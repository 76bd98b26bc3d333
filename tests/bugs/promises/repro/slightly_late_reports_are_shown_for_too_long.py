#!/usr/bin/env python3
"""What the hosts send to the first gateway is held up for 0.3 s, and then arrives. Nothing follows it. Meanwhile a stop is saved through the other gateway.
The status may show no setpoints or measurements that are over 40 cycles old. With --control those frames are lost instead."""
import asyncio
import socket

from frames import play, recording
from lab import IS_CONTROL, Site, now, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(5)
    address = socket.inet_aton(site.address["g0"])
    with site.cut(site.udp(site.hosts, ["g0"]) + " ip ttl != 77"):
        with recording() as packets:
            await asyncio.sleep(0.12)
        await site.saved(1, "/setpoints", {"turbines": [0], "run": False})
        saved = now()
        await asyncio.sleep(0.15)
        await play([packet[:8] + bytes([77]) + packet[9:] for packet in packets if packet[16:20] == address and not IS_CONTROL])
        await asyncio.sleep(0.3)
        row = (await site.rows(0))[0]
    shown = {name: row.get(name) for name in ("state", "condition", "run", "revision", "power_w", "age_ms", "whole_replicas")}
    return bool(row.get("run")), f"{now() - saved:.2f} s after a saved stop, the gateway shows {shown}"


run(main)
