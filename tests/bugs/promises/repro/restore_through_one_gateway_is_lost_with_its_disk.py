#!/usr/bin/env python3
"""Both gateways lose their disks, and `tidal restore --ledgers --gateway URL` exits with 0 and no warning. Both are up and in touch throughout. At once
that gateway dies, and comes back with an empty disk. The restored token must still be there. With --control the restore is given --dir."""
import asyncio
import os

from lab import IS_CONTROL, Site, need, run


async def main(folder):
    site, answers = await Site(folder, turbines=1, hosts=3).up(), []
    token = (await site.saved(0, "/tokens", {"name": "scada", "role": "operator"}))["answer"]["token"]
    site.tidal("backup", folder / "backup", "--dir", site.site)
    os.environ["TIDAL_TOKEN"] = site.token
    where = ["--dir", site.site] if IS_CONTROL else ["--gateway", f"http://{site.address['g0']}:8080"]

    async def lose_disks(*machines):
        await site.kill(*machines)
        site.write_disks({node: {} for node in site.nodes_on(*machines)})
        site.start(*machines)
        await need(site.is_whole, "the gateways to be current")

    for turn in range(5):
        await lose_disks("g0", "g1")
        await asyncio.sleep(1 + 0.37 * turn)
        said = site.tidal("restore", folder / "backup", "--ledgers", *where).decode().strip()
        await lose_disks("g0")
        await asyncio.sleep(1)
        answers.append([(await site.call(gateway, "/session", token=token))["status"] for gateway in (0, 1)])
    return any(401 in one for one in answers), f"after '{said}', the token gets {answers}"


run(main)
