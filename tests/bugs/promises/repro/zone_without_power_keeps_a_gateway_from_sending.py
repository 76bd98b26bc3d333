#!/usr/bin/env python3
"""Under an export limit, one zone of three loses power, on an Ethernet. Every unit has two replicas left, so each stop must be saved. The gateways
have the kernel's default settings. The other machines queue little for a neighbour, or their turbines would stop first. With --control only the
zone's processes are killed."""
import asyncio
from collections import Counter
from pathlib import Path

from lab import IS_CONTROL, now, outcome, results, run
from lan import Lan


async def main(folder):
    site = await Lan(folder, turbines=18, hosts=9, zones=3).up()
    for machine in site.address.keys() - site.gateways:
        with site.inside(machine):
            Path("/proc/sys/net/ipv4/neigh/eth0/unres_qlen_bytes").write_text("4000")
    await site.call(0, "/export-limit", {"limit_w": 2_000_000})
    await (site.kill if IS_CONTROL else site.power_off)("h0", "h3", "h6")
    began, calls = now(), []
    while now() - began < 60:
        acting = (await site.get(0, "/export-limit")).get("gateway") or 0
        calls.append(await site.call(acting, "/setpoints", {"turbines": [0], "run": False}))
        await asyncio.sleep(0.1)
    answers = Counter((outcome(call), one.get("reason")) for call in calls for one in results(call))
    slowest_s = max(call["got"] - call["sent"] for call in calls)
    is_broken = any(outcome(call) != "saved" for call in calls) or slowest_s > 0.5
    return is_broken, f"stops: {dict(answers)}, the slowest in {slowest_s:.2f} s; sends refused {site.refused_sends()}"


run(main)
