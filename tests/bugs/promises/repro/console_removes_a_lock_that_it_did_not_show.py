#!/usr/bin/env python3
"""An engineer opens the console's dialog to remove olga's lock for an oil change. While it is open, olga removes that lock herself, and takes
a new one for divers. The dialog still shows the first. Its confirmation must not remove the second. With --control she does so after it."""
import asyncio
import json
from asyncio.subprocess import PIPE
from pathlib import Path

from lab import IS_CONTROL, CannotSetUp, Site, outcome, run

PASSWORD = "slack water at noon"


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    for name, role in ("ada", "engineer"), ("olga", "operator"):
        await site.saved(0, "/accounts", {"name": name, "role": role, "password": PASSWORD})
    olga = (await site.saved(0, "/session", {"name": "olga", "password": PASSWORD}))["answer"]["token"]

    async def lock(reason):
        await site.call(0, "/unlock", {"turbines": [0]}, token=olga)
        if outcome(await site.call(0, "/lock", {"turbines": [0], "reason": reason}, token=olga)) != "saved":
            raise CannotSetUp("the lock was not saved")

    await lock("oil change")
    words = [Path("tests/promises/console_unlock_client.mjs"), f"http://{site.address['g0']}:8080/#/turbine/0", "ada", PASSWORD]
    browser = await asyncio.create_subprocess_exec("node", *words, stdin=PIPE, stdout=PIPE)

    async def ask(verb):
        browser.stdin.write(verb.encode() + b"\n")
        return json.loads(await browser.stdout.readline())

    await ask("ask_to_unlock")
    if not IS_CONTROL:
        await lock("divers in the water")
    await asyncio.sleep(2)
    shown, said = await ask("read"), await ask("confirm")
    if IS_CONTROL:
        await lock("divers in the water")
    await asyncio.sleep(1)
    left = [one["reason"] for one in (await site.get(1, "/locks"))["locks"]]
    return not left and "divers" not in shown, f"the dialog showed {shown.split()}, and the console said {said!r}. The locks left are {left}"


run(main)
