#!/usr/bin/env python3
"""One gateway is down, and each sync at the other takes 3 s. That one answers a report within the 8 s that docs/energy.md allows, so `tidal report`
must show it. With --control a sync takes 1 s."""
import asyncio
import subprocess

from lab import IS_CONTROL, CannotSetUp, Site, run


async def main(folder):
    site = await Site(folder, turbines=2, hosts=3, preload=True).up()
    await asyncio.sleep(3)
    await site.kill("g1")
    with site.skewed("sync", 1 if IS_CONTROL else 3, "g0"):
        if (call := await site.call(0, "/report"))["status"] != 200:
            raise CannotSetUp(f"the gateway answered {call['status']}")
        done = await asyncio.to_thread(subprocess.run, [site.program, "report", "--dir", site.site], capture_output=True, text=True)
    return done.returncode, f"the gateway answers in {call['got'] - call['sent']:.1f} s, and `tidal report` exits with {done.returncode}: {done.stderr.strip()}"


run(main)
