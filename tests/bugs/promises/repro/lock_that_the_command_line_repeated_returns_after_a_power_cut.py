#!/usr/bin/env python3
"""The first gateway is cut off just as `tidal lock` begins, which then saves the lock through the second, and exits with 0. `tidal unlock` does too.
The cut heals, both gateways are current, and the turbine runs. Then the power is cut, and every disk is kept.
The lock must stay removed. With --control the gateway is cut off only after the lock."""
import asyncio
import contextlib

from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run


async def main(folder):
    async def tidal(*words):
        child = await asyncio.create_subprocess_exec(TIDAL, *words, "--turbine", "0", "--dir", site.site, stdout=asyncio.subprocess.DEVNULL)
        if await child.wait():
            raise CannotSetUp(f"`tidal {words[0]}` failed")

    site = await Site(folder, turbines=1, hosts=3).up()
    await asyncio.sleep(1)
    rules = site.udp(["g0"], site.hosts), site.udp(site.hosts, ["g0"]), site.link(*site.gateways)
    with site.cut(*rules) if not IS_CONTROL else contextlib.nullcontext():
        await tidal("lock", "--reason", "divers")
        with site.cut(*rules):
            await asyncio.sleep(1)
            await tidal("unlock")
    await need(site.is_whole, "the gateways to be current")
    await asyncio.sleep(8)
    await tidal("set", "--run")
    before = [(await site.row(0, gateway)).get("locks", []) for gateway in (0, 1)]
    await site.kill()
    await site.up()
    await asyncio.sleep(3)
    row = await site.row(0)
    return bool(row.get("locks")), f"before the power cut the locks were {before}; after it the turbine is {row['state']}, with {row.get('locks', [])}"


run(main)
