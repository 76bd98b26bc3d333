#!/usr/bin/env python3
"""Gateway 0 hangs a moment after it has read an engineer's call to make an account, while it hashes the passwords of four others. She makes
the account at gateway 1, and later removes it. When gateway 0 wakes, the account must stay removed. With --reset her call
sets a password, and she then sets another at gateway 1, which must stay. With --control the gateway hangs before it reads the call."""
import asyncio
import signal
import sys

from lab import IS_CONTROL, CannotSetUp, Site, need, run, send

FIRST, SECOND = "slack water at noon", "spring tide at dawn"
OTHERS = 4
IS_RESET = "--reset" in sys.argv


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, gateways=2 if "--two" in sys.argv else 3).up()
    await site.saved(0, "/accounts", {"name": "ada", "role": "engineer", "password": FIRST})
    ada = (await site.saved(0, "/session", {"name": "ada", "password": FIRST}))["answer"]["token"]
    gateway, seen = site.pids(("gateway", 0)), []
    for number, delay_s in enumerate([0.002, 0.01, 0.004]):
        name = f"sam{number}"
        account = {"name": name, "role": "engineer", "password": FIRST}
        if IS_RESET:
            await site.saved(0, "/accounts", account | {"password": "neap tide at dusk"})
        others = [asyncio.create_task(site.call(0, "/accounts", account | {"name": f"crew{number}{n}"}, token=ada)) for n in range(OTHERS)]
        await asyncio.sleep(0.003)
        if IS_CONTROL:
            await site.freeze(gateway)
        held = asyncio.create_task(site.call(0, f"/accounts/{name}", {"password": FIRST}, "PATCH", ada) if IS_RESET
                                   else site.call(0, "/accounts", account, token=ada))
        await asyncio.sleep(delay_s)
        await site.freeze(gateway)
        await asyncio.sleep(3)
        if held.done():
            send(gateway, signal.SIGCONT)
            await need(site.is_whole, "the gateway to catch up")
            continue
        if IS_RESET:
            last = await site.call(1, f"/accounts/{name}", {"password": SECOND}, "PATCH", ada)
        else:
            await site.call(1, "/accounts", account, token=ada)
            last = await site.call(1, f"/accounts/{name}", method="DELETE", token=ada)
        if last["status"] != 200:
            raise CannotSetUp(str(last))
        await asyncio.sleep(2)
        send(gateway, signal.SIGCONT)
        held = await held
        await need(site.is_whole, "the gateway to catch up")
        await asyncio.sleep(1)
        login = await site.call(1, "/session", {"name": name, "password": FIRST})
        seen.append(f"a hang {delay_s * 1000:.0f} ms after the call: the later order got 200 ({last['answer'].get('outcome')}), the held call "
                    f"{held['status']} after {held['got'] - held['sent']:.1f} s, and a login with its password {login['status']} {login['answer'].get('role', '')}")
        if login["status"] == 201:
            return True, seen[-1]
    if not seen:
        raise CannotSetUp("each call was answered before the hang")
    return False, "; ".join(seen)


run(main)
