#!/usr/bin/env python3
"""A Modbus client has several transactions open on one connection, as Modbus TCP allows. Eight are limits for a
turbine whose replicas hang, and the ninth stops a healthy turbine. A stop passes every queue, and a write is answered
after about two seconds at worst. With --control no replica hangs."""
import asyncio
import struct

from lab import IS_CONTROL, MODBUS_PORT, Site, need, now, run


def write(number, turbine, offset, value):
    return struct.pack(">HHHBBHH", number, 0, 6, 1, 6, 100 + 25 * turbine + offset, value)


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    if not IS_CONTROL:
        await site.freeze(site.pids((0, 0), (0, 1), (0, 2)))
    await asyncio.sleep(2)
    reader, writer = await asyncio.open_connection(site.address["g0"], MODBUS_PORT)
    writer.write(b"".join(write(n, 0, 15, 1000 + n) for n in range(8)) + write(8, 1, 17, 0))
    sent = now()

    async def is_stopped():
        return (await site.row(1, 1)).get("run") is False

    await need(is_stopped, "the stop", 30)
    waited = now() - sent
    return waited > 3, f"the healthy turbine's stop showed {waited:.2f} s after it was sent"


run(main)
