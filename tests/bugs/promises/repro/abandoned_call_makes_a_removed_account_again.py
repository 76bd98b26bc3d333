#!/usr/bin/env python3
"""Gateway 0 hangs, and a monitor's calls pile up at it. An engineer's call to make an account gets no answer there, so she
makes it at gateway 1. Later she removes it. When gateway 0 wakes, the account must stay removed. With --control her
first call goes to gateway 1."""
import asyncio
import signal

from lab import IS_CONTROL, CannotSetUp, Site, need, run, send

ACCOUNT = {"name": "sam", "password": "slack water at noon"}


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, gateways=3).up()
    await site.saved(0, "/accounts", {"name": "ada", "role": "engineer", "password": ACCOUNT["password"]})
    ada = (await site.saved(0, "/session", ACCOUNT | {"name": "ada"}))["answer"]["token"]
    await asyncio.sleep(3.5)  # so that each call below opens a connection
    gateway = site.pids(("gateway", 0))
    await site.freeze(gateway)
    polls = [asyncio.create_task(site.call(0, "/status")) for _ in range(100)]
    await asyncio.sleep(0.5)
    if not IS_CONTROL:
        held = asyncio.create_task(site.call(0, "/accounts", ACCOUNT | {"role": "engineer"}, token=ada))
    await asyncio.sleep(3)
    made = await site.call(1, "/accounts", ACCOUNT | {"role": "engineer"}, token=ada)
    removed = await site.call(1, "/accounts/sam", method="DELETE", token=ada)
    if made["status"] != 201 or removed["answer"].get("outcome") != "saved":
        raise CannotSetUp(f"{made} {removed}")
    await asyncio.sleep(3)
    send(gateway, signal.SIGCONT)
    await need(site.is_whole, "the gateway to catch up")
    await asyncio.sleep(2)
    login = await site.call(1, "/session", ACCOUNT)
    return login["status"] == 201, f"the removal was saved; after gateway 0 has woken, sam's login gets {login['status']} {login['answer'].get('role', '')}"


run(main)
