#!/usr/bin/env python3
"""A Modbus client writes a value that is out of range, and to a register that cannot be written. Both refusals must be in the audit
trail, as they would be over HTTP. With --control it writes a value that is saved."""
import asyncio

from lab import IS_CONTROL, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    writes = [(15, 1000)] if IS_CONTROL else [(17, 2), (4, 1)]
    for offset, value in writes:
        await site.modbus_write(0, 0, offset, value, {})
    await asyncio.sleep(1)
    entries = [one for one in (await site.get(1, "/audit"))["entries"] if "Modbus" in one["who"]]
    return len(entries) != len(writes), f"after {len(writes)} writes the trail has {entries}"


run(main)
