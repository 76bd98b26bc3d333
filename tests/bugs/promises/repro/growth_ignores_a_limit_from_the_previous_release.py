#!/usr/bin/env python3
"""The previous release takes an export limit. The site is upgraded, and its format raised. The gateways lose their disks, and the farm
grows. The new turbines must wait until the limit is set again. With --control the limit is taken after the upgrade.
OLD_TIDAL names the previous release's `tidal`."""
import asyncio
import os
import sys
from pathlib import Path
from subprocess import DEVNULL

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run

RELOAD = "bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo $TIDAL_ADDRESS >&3; cat <&3'"
LIMIT_W = 400_000


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = Path(os.environ["OLD_TIDAL"])
    site = await Site(folder, turbines=2, hosts=3).up()
    if not IS_CONTROL:
        await site.saved(0, "/export-limit", {"limit_w": LIMIT_W})
    site.program = lab.TIDAL = TIDAL
    for machine in list(site.services):
        await site.terminate(machine)
        site.start(machine)
        await asyncio.sleep(1)
        await need(site.is_whole, f"the upgrade of {machine}")
    site.tidal("raise-format", "--dir", site.site)
    if IS_CONTROL:
        await site.saved(0, "/export-limit", {"limit_w": LIMIT_W})
    await asyncio.sleep(5)
    if "--keep-ledgers" not in sys.argv:
        await site.kill(*site.gateways)
        site.write_disks({("gateway", 0): {}, ("gateway", 1): {}})
        site.start(*site.gateways)
    await need(site.is_whole, "the gateways")

    async def reload(reader, writer):
        address = (await reader.readline()).decode().strip()
        await site.reload(next(name for name, own in site.address.items() if own == address))
        writer.close()

    await asyncio.start_server(reload, "127.0.0.1", 7000)
    grow = await asyncio.create_subprocess_exec(TIDAL, "grow", "--turbines", "4", "--dir", site.site, "--reload", RELOAD, stdout=DEVNULL)
    if await grow.wait():
        raise CannotSetUp("the growth failed")
    await asyncio.sleep(35)
    rows = await site.rows()
    total_w = sum(row["power_w"] for row in rows)
    return total_w > 1.05 * LIMIT_W, f"under a limit of {LIMIT_W} W the farm gives {total_w} W: {[(row['state'], row['power_w']) for row in rows]}; the limit is shown as {await site.get(0, '/export-limit')}"


run(main)
