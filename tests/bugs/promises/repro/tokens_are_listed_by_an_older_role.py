#!/usr/bin/env python3
"""The third of three gateways is cut off from the others, where an operator is then made an engineer. Asked for the tokens, the third
must list everybody's, or say that it cannot know. With --control nothing is cut."""
import asyncio
import contextlib
import signal

from lab import IS_CONTROL, Site, run, send

PASSWORD = "correct horse battery"


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, gateways=3).up()
    sessions = {}
    for name in "ada", "bob":
        await site.saved(0, "/accounts", {"name": name, "role": "operator", "password": PASSWORD})
        sessions[name] = (await site.saved(0, "/session", {"name": name, "password": PASSWORD}))["answer"]["token"]
    await site.call(0, "/tokens", {"name": "script"}, token=sessions["ada"])
    await site.freeze([] if IS_CONTROL else (third := site.pids(("gateway", 2))))
    await asyncio.sleep(2)
    await site.call(0, "/accounts/bob", {"role": "engineer"}, method="PATCH")
    with contextlib.nullcontext() if IS_CONTROL else site.cut(site.link(*site.gateways)):
        send([] if IS_CONTROL else third, signal.SIGCONT)
        await asyncio.sleep(3)
        call = await site.call(2, "/tokens", token=sessions["bob"])
    return call["status"] == 200 and not call["answer"]["tokens"], f"it answers {call['status']} {call['answer']}"


run(main)
