#!/usr/bin/env python3
"""As stop_of_all_succeeds_without_a_turbine_added_meanwhile.py, for a lock of "all" over HTTP, or with --modbus for a stop of the array block.
A growth has reached all but gateway 1, which then takes the order. That is held up for half a second on its way to the turbine, while the gateway is reloaded.
It must not succeed while a turbine runs. With --control it is given after the reload."""
import asyncio
import sys
from subprocess import DEVNULL

from lab import IS_CONTROL, TIDAL, Site, need, outcome, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"
ARRAY_BLOCK, RUN = -4, 17  # it is at address 0, four blocks before turbine 0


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
    is_modbus = "--modbus" in sys.argv
    with site.cut(site.udp(["g1"], [name for name in site.address if name != "g1"])):
        order = asyncio.create_task(site.modbus_write(1, ARRAY_BLOCK, RUN, 0, {}) if is_modbus else
                                    site.call(1, "/lock", {"turbines": "all", "reason": "divers"}))
        await asyncio.sleep(0.02)
        await asyncio.gather(site.reload("g1"), asyncio.sleep(0.5))
    order = await order
    await asyncio.sleep(2)
    if growth.returncode is None:
        growth.kill()
    running = [row["turbine"] for row in await site.rows() if row["run"] and not row.get("awaits_locks")]
    has_succeeded = outcome(order) == "saved" if is_modbus else order["status"] == 200
    said = outcome(order) if is_modbus else f"{order['status']} {order['answer'].get('results')}"
    return has_succeeded and bool(running), f"the {'Modbus stop' if is_modbus else 'lock'} gets {said}, and turbines {running} run"


run(main)
