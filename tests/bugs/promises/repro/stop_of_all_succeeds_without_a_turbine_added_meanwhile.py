#!/usr/bin/env python3
"""A growth has reached all but gateway 1, which then takes a stop of "all". That is held up for half a second on its way to the turbine, while the
gateway is reloaded. It must not get 200 while a turbine runs. With --control it is given after the reload."""
import asyncio
from subprocess import DEVNULL

from lab import IS_CONTROL, TIDAL, Site, need, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        if address != site.address["g1"]:
            await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    async def is_waiting():
        return [row.get("whole_replicas") for row in await site.rows(0) or []] == [3, 3]

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    growth = await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "2", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL)
    await need(is_waiting, "the new turbine")
    await asyncio.sleep(1)
    if IS_CONTROL:
        await site.reload("g1")
        await asyncio.sleep(1)
    with site.cut(site.udp(["g1"], [name for name in site.address if name != "g1"])):
        stop = asyncio.create_task(site.call(1, "/setpoints", {"turbines": "all", "run": False}))
        await asyncio.sleep(0.02)
        await asyncio.gather(site.reload("g1"), asyncio.sleep(0.5))
    stop = await stop
    await asyncio.sleep(2)
    if growth.returncode is None:
        growth.kill()
    running = [row["turbine"] for row in await site.rows() if row["run"]]
    return stop["status"] == 200 and bool(running), f"the stop gets {stop['status']} {stop['answer'].get('results')}, and turbines {running} run"


run(main)
