#!/usr/bin/env python3
"""Of three gateways, one shares a machine with host 0 and the plant, and one with host 1. The plant hangs, and those two machines cannot be
reached, so `tidal retire --turbine 1` stops. Then the plant wakes. After a stop of all at the third gateway has exited with 0, no turbine
may generate. With --control the plant does not hang."""
import sys, time
from site_rig import *


class SharedMachines(Site):
    def new_address(self, last):
        return super().new_address({201: 1, 220: 1, 202: 2}.get(last, last))


def case():
    site = SharedMachines(turbines=3, hosts=3, gateways=3)
    site.start()
    need(wait_until(lambda: site.turbines()[1]["power_w"] > 100e3, 30), "it does not generate")
    for host in 0, 1:
        (site.home(("host", host)) / "no-ssh").touch()
    paused = [] if "--control" in sys.argv else site.children(PLANT)
    send(paused, signal.SIGSTOP)
    time.sleep(1)
    need(site.cli("retire", "--turbine", 1, "--reload", site.reload).returncode == 1, "the retirement did not stop")
    send(paused, signal.SIGCONT)
    time.sleep(5)
    url = json.loads((site.site / "access.json").read_text())["gateways"][2]
    words = [TIDAL, "set", "--all", "--stop", "--gateway", url, "--token-file", site.site / "gateway.token"]
    stop = subprocess.run(words, env=site.environment()).returncode
    time.sleep(15)
    power_kw = [round(each.get("power_w", 0) / 1e3) for each in site.turbines()]
    states = [each["state"] for each in site.turbines(2)]
    return stop == 0 and max(power_kw) > 20, f"the stop of all exits with {stop}; that gateway shows {states}, and the turbines give {power_kw} kW"


run(case)
