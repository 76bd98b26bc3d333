#!/usr/bin/env python3
"""An account stops a turbine under the key "1", and is removed. The turbine is started. A new account with the same name, which must
inherit nothing, stops it under its own first key, "1". If that is answered `saved`, the turbine must be stopped. With --control the
new account has another name."""
import asyncio

from lab import IS_CONTROL, Site, outcome, run

PASSWORD = "slack water at noon"


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()

    async def stop_as_new(name):
        await site.saved(0, "/accounts", {"name": name, "role": "operator", "password": PASSWORD})
        token = (await site.saved(0, "/session", {"name": name, "password": PASSWORD}))["answer"]["token"]
        return await site.call(0, "/setpoints", {"turbines": [0], "run": False}, token=token, key="1")

    await stop_as_new("scada")
    await site.call(0, "/accounts/scada", method="DELETE")
    await asyncio.sleep(0.5)
    await site.saved(0, "/setpoints", {"turbines": [0], "run": True})
    second = await stop_as_new("other" if IS_CONTROL else "scada")
    await asyncio.sleep(1)
    runs = (await site.row(0))["run"]
    return outcome(second) == "saved" and runs, f"the new account's stop is {outcome(second)} (replayed: {second['replayed']}), and run is {runs}"


run(main)
