#!/usr/bin/env python3
"""Both gateways lose their disks, and `tidal restore --ledgers` exits with 0. Both are up and in touch throughout. At once the first
dies, and comes back with an empty disk. The restored account and token must still be there. With --control it dies after ten seconds."""
import asyncio

from lab import IS_CONTROL, Site, need, run

LOGIN = {"name": "ada", "password": "slack water at noon"}


async def main(folder):
    site, lost = await Site(folder, turbines=1, hosts=3).up(), []
    await site.saved(0, "/accounts", LOGIN | {"role": "operator"})
    token = (await site.saved(0, "/tokens", {"name": "scada", "role": "operator"}))["answer"]["token"]
    site.tidal("backup", folder / "backup", "--dir", site.site)

    async def lose_disks(*machines):
        await site.kill(*machines)
        site.write_disks({node: {} for node in site.nodes_on(*machines)})
        site.start(*machines)
        await need(site.is_whole, "the gateways to be current")

    for turn in range(5):
        await lose_disks("g0", "g1")
        await asyncio.sleep(1 + 0.37 * turn)
        said = site.tidal("restore", folder / "backup", "--ledgers", "--dir", site.site).decode().strip()
        await asyncio.sleep(10 if IS_CONTROL else 0)
        await lose_disks("g0")
        await asyncio.sleep(1)
        lost.append([(await site.call(gateway, "/session", token=token))["status"] for gateway in (0, 1)])
    return any(401 in one for one in lost), f"after '{said}', the token gets {lost}"


run(main)
