#!/usr/bin/env python3
"""Three hosts are replaced by other machines. The old ones are repaired, and one edit puts them back, each in the place of another than before.
No machine in service trades its number, so `tidal init` must take that. With --control two hosts are replaced."""
import subprocess, sys
from site_rig import *


def case():
    site = Site(turbines=3, hosts=4, gateways=1)
    config = site.site / "array.toml"
    count = 2 if "--control" in sys.argv else 3
    old = [site.address["host", number] for number in range(count)]
    new = [site.new_address(11 + number) for number in range(count)]

    def init(before, after):
        for one, other in zip(before, after):
            config.write_text(config.read_text().replace(f'"{one}"', f'"{other}"'))
        return subprocess.run([TIDAL, "init", site.site], capture_output=True, text=True).stderr.strip()

    need(not init(old, new), "the first edit was refused")
    refusal = init(new, old[1:] + old[:1])
    return bool(refusal), f"the second edit: {refusal or 'done'}"


run(case)
