#!/usr/bin/env python3
"""A stopped farm of one turbine grows by one, which an operator starts. Both gateways lose their disks, and that unit cold-starts.
If the audit trail then has a stop of that turbine as done, it must not be ordered to run. With --control the disks are kept."""
import asyncio
import signal
from subprocess import DEVNULL

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run, send

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3).up()

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    await site.saved(0, "/setpoints", {"turbines": "all", "run": False})
    await asyncio.start_server(reload, "127.0.0.1", 7000)
    growth = await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "2", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL)
    if await growth.wait():
        raise CannotSetUp("the growth failed")
    site.read_plan()
    await need(site.is_whole, "the new turbine")
    await site.saved(0, "/setpoints", {"turbines": [1], "run": True})
    await asyncio.sleep(1)
    await site.kill(*site.gateways)
    if not IS_CONTROL:
        site.write_disks({("gateway", 0): {}, ("gateway", 1): {}})
    await site.freeze(replicas := site.pids((1, 0), (1, 1), (1, 2)))
    send(replicas, signal.SIGKILL)
    await asyncio.sleep(4)
    site.start(*site.gateways)
    await need(site.is_whole, "the site")
    await site.call(0, "/restart", {"turbines": [1]})
    await asyncio.sleep(2)
    row = await site.row(1)
    last = next((one for one in (await site.get(0, "/audit"))["entries"] if one["action"] == "setpoints" and 1 in one["turbines"]), {})
    is_stop = last.get("after") == {"run": False} and last["outcome"] == "done"
    return is_stop and row["run"], f"the turbine is {row['state']} with run {row['run']}, and the trail's last change of it is {last}"


run(main)
