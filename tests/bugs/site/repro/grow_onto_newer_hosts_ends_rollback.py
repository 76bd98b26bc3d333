#!/usr/bin/env python3
"""An array runs an older build. It grows onto three new hosts, which were given a newer one. Nobody raises
the format, so every unit must stay in the old one. With --control the new hosts have the older build too."""
import sys
from site_rig import *

AS_OLD = {"TIDAL_ACT_AS_OLDER_BUILD": "1"}


def case():
    site = Site(turbines=3, hosts=3)
    site.start(**AS_OLD)
    (before,) = site.get("hosts")["formats"]
    new = {("host", n): site.new_address(n + 1) for n in (3, 4, 5)}
    words = ["grow", "--turbines", 6, "--reload", site.reload, "--timeout", "10s"]
    for address in new.values():
        words += ["--hosts", address]
    need(site.cli(*words).returncode == 1, "it grew onto hosts that are not there")
    site.address |= new
    site.deploy(list(new), **(AS_OLD if "--control" in sys.argv else {}))
    need(wait_until(lambda: all((site.home(host) / "runtime/keyring").exists() for host in new), 10), "no new hosts")
    status = site.cli(*words).returncode
    need(len(site.turbines()) == 6, "no turbine was added")
    formats = site.get("hosts")["formats"]
    return (any(each["format"] != before["format"] for each in formats),
            f"`tidal grow` exits with {status}, and the units' formats went from {before} to {formats}")


run(case)
