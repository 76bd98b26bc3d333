#!/usr/bin/env python3
"""The site runs the previous release, as after a rollback, or its first gateway still does. This build's command line
locks a turbine, and must be able to unlock it. With --control the gateways have this build. OLD_TIDAL names the previous release's program."""
import os
import subprocess
from pathlib import Path

import lab
from lab import IS_CONTROL, TIDAL, CannotSetUp, Site, need, run


async def main(folder):
    if "OLD_TIDAL" not in os.environ:
        raise CannotSetUp("needs OLD_TIDAL")
    lab.TIDAL = Path(os.environ["OLD_TIDAL"])
    site = await Site(folder, turbines=1, hosts=3).up()
    said = []
    for upgraded in [["g0", "g1"]] if IS_CONTROL else [[], ["g1"]]:
        for machine in upgraded:
            await site.terminate(machine)
            site.program = TIDAL
            site.start(machine)
            await need(site.is_whole, f"{machine} to return")
        for words in ["lock", "--reason", "divers"], ["unlock"]:
            done = subprocess.run([TIDAL, *words, "--turbine", "0", "--dir", site.site], capture_output=True, text=True)
            said.append((done.returncode, f"with {upgraded or 'no gateway'} upgraded, {words[0]} exits with {done.returncode}: {(done.stderr or done.stdout).splitlines()[0]}"))
    return any(status for status, _ in said), "\n".join(text for _, text in said)


run(main)
