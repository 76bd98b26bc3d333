#!/usr/bin/env python3
"""One gateway is down, and a unit cold-starts, so its turbine is in a safe stop and awaits its locks. Nobody has ever locked it.
A restart of the farm, by Modbus and by the command line, may be called a success only if it was saved there. With --control both
gateways are up."""
import asyncio
import signal
import subprocess

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, outcome, run, send


async def main(folder):
    site = await Site(folder, turbines=3, hosts=3).up()

    async def is_back():
        row = await site.row(0)
        return row["whole_replicas"] == 3 and "stop" in row

    if not IS_CONTROL:
        await site.kill("g1")
    await site.freeze(replicas := site.pids((0, 0), (0, 1), (0, 2)))
    await asyncio.sleep(2)
    send(replicas, signal.SIGKILL)
    await need(is_back, "the cold start")
    await asyncio.sleep(2)
    modbus = outcome(await site.modbus_write(0, -4, 18, 1, {}))  # the array's block
    command = subprocess.run([TIDAL, "restart", "--all", "--dir", site.site], capture_output=True, text=True)
    await asyncio.sleep(2)
    row, locks = await site.row(0), (await site.get(0, "/locks"))["locks"]
    if locks:
        raise CannotSetUp("it is locked")
    is_broken = "stop" in row and (modbus == "saved" or command.returncode == 0)
    return is_broken, f"Modbus says {modbus}, and the command exits with {command.returncode}: {command.stdout.splitlines()[0]!r}; the turbine is {row['state']}, with no lock"


run(main)
