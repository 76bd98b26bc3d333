#!/usr/bin/env python3
"""No fault. A Modbus client stops a turbine, and gets the answer. Three seconds later it writes run = 1, and sends a read
right behind it, as Modbus TCP allows. The order must be taken. With --control the read waits for the write's answer."""
import asyncio
import struct

from lab import IS_CONTROL, MODBUS_PORT, CannotSetUp, Site, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()
    reader, writer = await asyncio.open_connection(site.address["g0"], MODBUS_PORT)

    def frame(number, function, address, value):
        return struct.pack(">HHHBBHH", number, 0, 6, 1, function, address, value)

    async def answer():
        head = await reader.readexactly(6)
        function, code = (await reader.readexactly(head[5]))[1:3]
        return "normal" if function < 128 else f"exception {code}"

    writer.write(frame(1, 6, 117, 0))
    if await answer() != "normal":
        raise CannotSetUp("the stop was not saved")
    await asyncio.sleep(3)
    writer.write(frame(2, 6, 117, 1) + (b"" if IS_CONTROL else frame(3, 3, 100, 25)))
    said = await answer()
    await asyncio.sleep(0.5)
    why = (await site.get(0, "/audit?action=setpoints&limit=1"))["entries"][0].get("detail")
    return said != "normal", f"run = 1, sent 3 s after the stop's answer, got {said} ({why})"


run(main)
