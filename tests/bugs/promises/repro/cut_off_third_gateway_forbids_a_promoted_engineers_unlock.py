#!/usr/bin/env python3
"""Of three gateways, the third is cut from the others. An operator is made an engineer, which is saved. At the third she then locks in
another's name, removes another's lock and makes an engineer's token. It may answer 503, so that the next is asked, but must not say
that her role is too low. With --control nothing is cut."""
import asyncio

from lab import IS_CONTROL, LINK_PORT, CannotSetUp, Site, outcome, run


async def main(folder):
    site, ada = await Site(folder, turbines=2, hosts=3, gateways=3).up(), {"name": "ada", "password": "a long long password"}
    await site.saved(0, "/accounts", ada | {"role": "operator"})
    await site.saved(0, "/lock", {"turbines": [0], "holder": "cyd", "reason": "divers"})
    token = (await site.call(0, "/session", ada))["answer"]["token"]
    rules = [site.link("g2"), f"ip saddr {site.address['g2']} tcp dport {LINK_PORT}"]
    with site.cut(*([] if IS_CONTROL else rules)):
        await asyncio.sleep(3)
        if outcome(await site.call(0, "/accounts/ada", {"role": "engineer"}, method="PATCH")) != "saved":
            raise CannotSetUp("the promotion was not saved")
        await asyncio.sleep(1)
        calls = [await site.call(2, path, body, token=token) for path, body in [
            ("/lock", {"turbines": [1], "holder": "bob", "reason": "divers"}),
            ("/unlock", {"turbines": [0], "holder": "cyd", "reason": "off site"}),
            ("/tokens", {"name": "tool", "role": "engineer"})]]
    return any(call["status"] == 403 for call in calls), str([(call["path"], call["status"], call["answer"].get("detail")) for call in calls])


run(main)
