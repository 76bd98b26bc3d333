#!/usr/bin/env python3
"""A viewer sends 100 orders that are refused, and stops. Each must have an entry or be counted, and not against somebody else. With --control
they are 15."""
import asyncio
import re

from lab import IS_CONTROL, Site, run

PASSWORD = "slack water at noon"


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    tokens, sent = {}, 15 if IS_CONTROL else 100
    for name in "eve", "ann":
        await site.saved(0, "/accounts", {"name": name, "role": "viewer", "password": PASSWORD})
        tokens[name] = (await site.saved(0, "/session", {"name": name, "password": PASSWORD}))["answer"]["token"]

    async def accounted(name):
        entries = (await site.get(0, f"/audit?who={name}&outcome=refused&limit=1000"))["entries"]
        return sum(1 + sum(map(int, re.findall(r"(\d+) refusals", one["detail"]))) for one in entries)

    order = {"turbines": [0], "run": False}
    for _ in range(sent):
        await site.call(0, "/setpoints", order, token=tokens["eve"])
    await asyncio.sleep(10)
    alone = await accounted("eve")
    await site.call(0, "/setpoints", order, token=tokens["ann"])
    await asyncio.sleep(1)
    eve, ann = await accounted("eve"), await accounted("ann")
    return (eve, ann) != (sent, 1), f"10 s after eve's {sent} refused orders the trail accounts for {alone}. After one of ann's, it has {eve} under eve and {ann} under ann"


run(main)
