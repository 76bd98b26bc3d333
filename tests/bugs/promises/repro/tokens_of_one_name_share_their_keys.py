#!/usr/bin/env python3
"""Two programs have a token each, made with the site token under one name, and each numbers its idempotency keys. The first stops a turbine
under the key "1", and an operator starts it again. The second's stop under its own key "1" must not be answered "saved" while
the turbine runs. With --control the second token has another name."""
import asyncio

from lab import IS_CONTROL, Site, outcome, run

STOP = {"turbines": [0], "run": False}


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    scada = (await site.call(0, "/tokens", {"name": "scada", "role": "operator"}))["answer"]["token"]
    trader = (await site.call(0, "/tokens", {"name": "trader" if IS_CONTROL else "scada", "role": "operator"}))["answer"]["token"]
    await site.call(0, "/setpoints", STOP, token=scada, key="1")
    await asyncio.sleep(0.3)
    await site.saved(0, "/setpoints", STOP | {"run": True})
    second = await site.call(0, "/setpoints", STOP, token=trader, key="1")
    await asyncio.sleep(1)
    runs = (await site.row(0))["run"]
    return runs, f"the second program's stop got {second['status']} {outcome(second)} (replayed: {second['replayed']}), and run is {runs}"


run(main)
