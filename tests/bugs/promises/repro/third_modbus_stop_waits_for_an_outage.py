#!/usr/bin/env python3
"""One turbine's replicas hang, so a stop to the whole array stays open. A Modbus client writes two of those, an operator
starts the other turbine again, and the client writes a third. That must reach the other turbine within half a second.
With --control the client writes only one at first."""
import asyncio
import struct

from lab import IS_CONTROL, MODBUS_PORT, Site, need, now, run

STOP_ALL = struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, 17, 0)


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    _, writer = await asyncio.open_connection(site.address["g0"], MODBUS_PORT)

    async def is_stopped():
        return (await site.row(0))["run"] is False

    await site.freeze(site.pids((1, 0), (1, 1), (1, 2)))
    writer.write(STOP_ALL * (1 if IS_CONTROL else 2))
    await asyncio.sleep(0.15)
    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    writer.write(STOP_ALL)
    written = now()
    await need(is_stopped, "the stop", 5)
    return now() - written > 0.5, f"the last stop reached the running turbine after {now() - written:.2f} s"


run(main)
