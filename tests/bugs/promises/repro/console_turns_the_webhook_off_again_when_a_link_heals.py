#!/usr/bin/env python3
"""The link from a console to its gateway fails just before an engineer turns the webhook off. The webhook is then set anew, and
saved. The link heals about 5 s after it failed. One change must apply once, and if the console said that it was done, the webhook
must stay on. With --control the link fails just after the console's answer."""
import asyncio
import json
from asyncio.subprocess import PIPE
from pathlib import Path

from lab import IS_CONTROL, CannotSetUp, Site, run

PASSWORD = "slack water at noon"


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3).up()
    await site.saved(0, "/accounts", {"name": "ada", "role": "engineer", "password": PASSWORD})
    await site.saved(0, "/webhook", {"url": "http://127.0.0.1:9/old"})
    words = [Path("tests/promises/console_webhook_client.mjs"), f"http://{site.address['g0']}:8080/#/alarms", "ada", PASSWORD]
    browser = await asyncio.create_subprocess_exec("node", *words, stdin=PIPE, stdout=PIPE)

    async def ask(verb):
        browser.stdin.write(verb.encode() + b"\n")
        return json.loads(await browser.stdout.readline())

    await ask("ask_to_turn_off")
    await asyncio.sleep(1)
    said = IS_CONTROL and await ask("confirm")
    with site.cut(f"ip daddr {site.address['g0']} tcp dport 8080"):
        said = said or await ask("confirm")
        is_done = said.startswith("The webhook is off")
        if not is_done and "unknown" not in said:
            raise CannotSetUp(f"the console says {said!r}")
        await site.saved(1, "/webhook", {"url": "http://127.0.0.1:9/new"})
        await asyncio.sleep(1)
    await asyncio.sleep(6)
    state = (await site.get(1, "/webhook"))["state"]
    trail = [(one["action"], one["who"], one["gateway"], one["outcome"]) for one in (await site.get(1, "/audit?text=webhook"))["entries"]]
    is_twice = sum(action == "webhook.off" for action, *_ in trail) > 1
    return is_twice or (is_done and state == "off"), f"the console said {said!r}, and the webhook was set anew; once the link healed it is {state}. Newest first: {trail}"


run(main)
