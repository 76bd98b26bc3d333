#!/usr/bin/env python3
"""A host is being retired, and the cable of a turbine that has a replica there breaks for good as the machines reload. Either the stage can be
finished, or that turbine can be retired. With --control the cable holds. Needs a network namespace of its own."""
import sys

from site_rig import *


def case():
    site = Site(turbines=4, hosts=4)
    site.start()
    rules = site.site / "cut.nft"
    drop = "" if "--control" in sys.argv else f"ip saddr {site.address[PLANT]} udp sport 22000 drop"
    rules.write_text(f"table ip cut {{\nchain c {{\ntype filter hook input priority 0\n{drop}\n}}\n}}\n")

    def stage(*words):
        return site.cli(*words, "--timeout", "8s", "--reload", f"/usr/sbin/nft -f {rules}; {site.reload}").returncode

    statuses = [stage("retire", "--host", site.placement()[0][0]), stage("retire", "--turbine", 0), stage("grow")]
    is_stuck = "in_progress = true" in (site.site / "array.toml").read_text()
    return is_stuck, f"retiring the host, the turbine, and `tidal grow` exit with {statuses}"


run(case)
