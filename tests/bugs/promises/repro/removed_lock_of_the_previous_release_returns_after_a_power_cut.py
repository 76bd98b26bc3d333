#!/usr/bin/env python3
"""In an upgrade, while the gateways' link is cut, a lock is taken through the older gateway and removed through the newer. The link heals,
and later the power is cut and every machine boots with this build.
The lock must stay removed. With --control the link is not cut. Needs the previous release as OLD_TIDAL."""
import asyncio
import os
from pathlib import Path

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs the previous release as OLD_TIDAL")
    site = await Site(folder, turbines=2, hosts=3, build=Path(os.environ["OLD_TIDAL"]).parent).up()
    site.program = TIDAL
    await site.terminate("g1")
    site.start("g1")
    await need(site.is_whole, "the upgraded gateway")
    body = {"turbines": [0], "holder": "ann", "reason": "divers"}
    with site.cut(*[site.link(*site.gateways)] * (not IS_CONTROL)):
        await asyncio.sleep(1.2)
        await site.saved(0, "/lock", body)
        await asyncio.sleep(1)
        await site.saved(1, "/unlock", body)
    await asyncio.sleep(8)
    await site.kill()
    site.start()
    await need(site.is_whole, "the site to recover", 30)
    await asyncio.sleep(7)
    locks = (await need(lambda: site.row(0, 1), "the turbine's row", 3)).get("locks")
    return bool(locks), f"after a saved unlock and a power cut its locks are {locks}"


run(main)
