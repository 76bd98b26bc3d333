#!/usr/bin/env python3
"""Modbus clients write "stop" to the whole array again and again, each with 128 requests open. Meanwhile an operator sends a
limit, a stop and a lock for one turbine to the same gateway. Modbus clients must not slow the console. With --control each client
has one request open."""
import asyncio
import contextlib
import struct
import sys

from lab import IS_CONTROL, MODBUS_PORT, Site, outcome, run

STOP_ALL = struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, 17, 0)
CLIENTS = int(sys.argv[1]) if sys.argv[1:] and sys.argv[1].isdigit() else 24


async def main(folder):
    site = await Site(folder, turbines=24, hosts=3).up()

    async def keep_writing():
        reader, writer = await asyncio.open_connection(site.address["g0"], MODBUS_PORT)
        with contextlib.closing(writer):
            writer.write(STOP_ALL * (1 if IS_CONTROL else 128))
            while True:
                await reader.readexactly((await reader.readexactly(6))[5])
                writer.write(STOP_ALL)

    clients = [asyncio.create_task(keep_writing()) for _ in range(CLIENTS)]
    await asyncio.sleep(3)
    orders = [("/setpoints", {"power_limit_w": 200_000}), ("/setpoints", {"run": False}), ("/lock", {"reason": "divers"})]
    calls = await asyncio.gather(*(site.call(0, path, {"turbines": [n]} | body) for n, (path, body) in enumerate(orders)))
    for client in clients:
        client.cancel()
    return any(call["status"] != 200 or call["got"] - call["sent"] > 2 for call in calls), "; ".join(
        f"{what}: {call['status']} {outcome(call)} after {call['got'] - call['sent']:.2f} s" for what, call in zip(["limit", "stop", "lock"], calls))


run(main)
