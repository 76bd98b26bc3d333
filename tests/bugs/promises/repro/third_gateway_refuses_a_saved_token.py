#!/usr/bin/env python3
"""One of three gateways is cut from the other two, which save a token. The third must not call that token
invalid. With --control no link is cut."""
import asyncio

from lab import IS_CONTROL, LINK_PORT, Site, run


async def main(folder):
    site = await Site(folder, turbines=1, hosts=3, gateways=3).up()
    third = site.address["g2"]
    rules = [] if IS_CONTROL else [site.link("g2"), f"ip saddr {third} tcp dport {LINK_PORT}"]
    with site.cut(*rules):
        await asyncio.sleep(2)
        made = (await site.call(0, "/tokens", {"name": "new", "role": "viewer"}))["answer"]
        await asyncio.sleep(1)
        status = (await site.call(2, "/summary", token=made["token"]))["status"]
    return made["outcome"] == "saved" and status == 401, f"the token is {made['outcome']}, and the third gateway answers {status}"


run(main)
