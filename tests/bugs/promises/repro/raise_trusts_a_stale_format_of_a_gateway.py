#!/usr/bin/env python3
"""Every machine has been upgraded. Gateway 1 is rolled back to the previous release, and an engineer then raises the format at
gateway 0. That must be refused, five times, or else a lower export limit through gateway 1 must come into force. Gateway 0's calls to gateway 1
are dropped meanwhile, though not those the other way. With --control they are not. With --quick nothing is dropped, and the raise
follows as soon as gateway 1 serves. OLD_TIDAL names the previous release's program."""
import asyncio
import contextlib
import os
import subprocess
import sys
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run

IS_QUICK = "--quick" in sys.argv


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = old = Path(os.environ["OLD_TIDAL"])
    site = await Site(folder, turbines=3, hosts=3).up()

    async def install(machine, program):
        await site.terminate(machine)
        site.program = program
        site.start(machine)

    def command(gateway, *words):
        words = [TIDAL, *words, "--gateway", f"http://{site.address[gateway]}:8080", "--token-file", site.site / "gateway.token"]
        return subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    for machine in site.hosts + site.gateways:
        await install(machine, TIDAL)
        await asyncio.sleep(1.5)
        await need(site.is_whole, machine)
    with contextlib.nullcontext() if IS_CONTROL or IS_QUICK else site.cut(site.link("g1")):
        await install("g1", old)
        await need(lambda: site.get(1, "/cycles"), "gateway 1")
        await asyncio.sleep(0 if IS_QUICK else 10)
        for attempt in range(1, 6):
            if (raised := command("g0", "raise-format")).returncode == 0:
                break
            await asyncio.sleep(1.3)
    if raised.returncode:
        return False, f"the raise is refused: {raised.stdout.strip()}"
    await need(site.is_whole, "the gateways")
    if command("g0", "export-limit", "1.2", "--ramp", "60").returncode:
        raise CannotSetUp("no first limit")
    await asyncio.sleep(3)
    lower = command("g1", "export-limit", "0.4")
    await asyncio.sleep(32)
    power_w = await site.mean_power_w(10)
    stands = lower.returncode == 0 or "stands" in lower.stdout
    return stands and power_w > 500e3, (f"attempt {attempt} of the raise says {raised.stdout.strip()!r}, and an order of 400 kW at the older gateway "
                                        f"{lower.stdout.strip()!r}; 32 s later the plant's meters show {power_w / 1e3:.0f} kW")


run(main)
