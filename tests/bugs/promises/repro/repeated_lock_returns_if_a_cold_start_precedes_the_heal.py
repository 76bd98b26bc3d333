#!/usr/bin/env python3
"""The first gateway is cut off just as `tidal lock` begins, which then saves the lock through the second, and exits with 0. While the cut lasts, the
hosts lose power and keep their disks, and `tidal unlock` exits with 0. The lock must stay removed once the cut has healed. With --after the hosts
lose power after the unlock. With --control the gateway is cut off only after the lock."""
import asyncio
import sys

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run


async def main(folder):
    async def tidal(*words):
        child = await asyncio.create_subprocess_exec(TIDAL, *words, "--turbine", "0", "--dir", site.site, stdout=asyncio.subprocess.DEVNULL)
        if await child.wait():
            raise CannotSetUp(f"`tidal {words[0]}` failed")

    async def cut_power():
        await site.kill(*site.hosts)
        site.start(*site.hosts)
        await asyncio.sleep(6)

    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(1)
    if IS_CONTROL:
        await tidal("lock", "--reason", "divers")
    with site.cut(site.udp(["g0"], site.hosts), site.udp(site.hosts, ["g0"]), site.link(*site.gateways)):
        if not IS_CONTROL:
            await tidal("lock", "--reason", "divers")
        await (asyncio.sleep(1) if "--after" in sys.argv else cut_power())
        await tidal("unlock")
        await (cut_power() if "--after" in sys.argv else asyncio.sleep(1))
        before = (await site.row(0, 1)).get("locks", [])
    await need(site.is_whole, "the gateways to be current")
    await asyncio.sleep(8)
    locks = (await site.row(0, 1)).get("locks", [])
    return bool(locks), f"the locks were {before} before the cut healed, and are {locks} after it"


run(main)
