#!/usr/bin/env python3
"""One gateway does not hear some units for 6 s, while every turbine runs on. Its history of the farm's power must have a gap there, or
agree with the other gateway's. With --control it hears them all."""
import asyncio
import contextlib

from lab import IS_CONTROL, CannotSetUp, Site, need, run


async def main(folder):
    site = await Site(folder, turbines=12, hosts=6).up()

    async def is_generating():
        return (await site.get(0, "/summary"))["power_w"] > 3_000_000

    await need(is_generating, "the farm's power", 60)
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.udp(site.hosts[1:], ["g0"])):
        await asyncio.sleep(6)
    await asyncio.sleep(2)
    cut, whole = [(await site.get(gateway, "/history?last_s=8"))["power_w"] for gateway in (0, 1)]
    if None in whole[:-1]:
        raise CannotSetUp("the other gateway has a gap")
    is_wrong = any(None not in (one, other) and one < 0.75 * other for one, other in zip(cut, whole))
    in_kw = lambda column: [watts and watts // 1000 for watts in column]
    return is_wrong, f"the farm's kW each second were {in_kw(cut)} by one gateway, and {in_kw(whole)} by the other"


run(main)
