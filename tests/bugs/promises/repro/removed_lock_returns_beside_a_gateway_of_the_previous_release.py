#!/usr/bin/env python3
"""In an upgrade one gateway has this build, and the rest of the site the previous release. While the gateways' link is cut, a lock is taken through the
older and removed through the newer. It must not return when the link heals. With --control the link is not cut. Needs the previous release as OLD_TIDAL."""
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
    body, seen = {"turbines": [0], "holder": "ann", "reason": "divers"}, []
    for _ in range(4):
        with site.cut(*[site.link(*site.gateways)] * (not IS_CONTROL)):
            await asyncio.sleep(1.2)
            await site.saved(0, "/lock", body)
            await asyncio.sleep(1)
            await site.saved(1, "/unlock", body)
        await asyncio.sleep(8)
        seen.append([(await site.row(0, gateway)).get("locks") for gateway in (0, 1)])
        if any(seen[-1]):
            break
    return any(seen[-1]), f"8 s after each unlock the gateways list {seen}"


run(main)
