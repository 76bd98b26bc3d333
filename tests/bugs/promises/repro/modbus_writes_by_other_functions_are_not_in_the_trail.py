#!/usr/bin/env python3
"""A Modbus client tries to stop a turbine with the write functions 5, 15, 21, 22 and 23, and gets exception 1 for each. Each must be in the audit trail.
With --control it makes five writes with function 6 that get exception 3."""
import asyncio
import struct

from lab import IS_CONTROL, MODBUS_PORT, Site, run

RUN = 117
WRITES = [struct.pack(">BHH", 5, RUN, 0), struct.pack(">BHHBB", 15, RUN, 1, 1, 0), struct.pack(">BBBHHHH", 21, 9, 6, 1, RUN, 1, 0),
          struct.pack(">BHHH", 22, RUN, 0, 0), struct.pack(">BHHHHBH", 23, RUN, 1, RUN, 1, 2, 0)]


async def main(folder):
    site, answers = await Site(folder, turbines=2, hosts=3).up(), []
    reader, writer = await asyncio.open_connection(site.address["g0"], MODBUS_PORT)
    for write in [struct.pack(">BHH", 6, RUN, 2)] * 5 if IS_CONTROL else WRITES:
        writer.write(struct.pack(">HHHB", 1, 0, len(write) + 1, 1) + write)
        answers.append((await reader.readexactly(9))[7:].hex())
    await asyncio.sleep(3)
    entries = [one for one in (await site.get(0, "/audit"))["entries"] if "Modbus" in one["who"]]
    return len(entries) != 5, f"the writes got {answers}, and the trail has {len(entries)} of them"


run(main)
