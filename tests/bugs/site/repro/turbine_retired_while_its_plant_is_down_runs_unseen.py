#!/usr/bin/env python3
"""The plant's machine is down, or with --pause it hangs. `tidal retire --turbine 1` stops, as it cannot reload that machine, which then comes back.
After `tidal set --all --stop` has exited with 0, no turbine may generate. With --control the plant runs, and only its reload fails."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    need(wait_until(lambda: site.turbines()[1]["power_w"] > 100e3, 30), "it does not generate")
    (site.home(PLANT) / "no-ssh").touch()
    paused = site.children(PLANT) if "--pause" in sys.argv else []
    if paused:
        send(paused, signal.SIGSTOP)
    elif "--control" not in sys.argv:
        site.kill(PLANT)
    time.sleep(1)
    need(site.cli("retire", "--turbine", 1, "--reload", site.reload).returncode == 1, "the retirement did not stop")
    send(paused, signal.SIGCONT)
    if PLANT not in site.services:
        site.launch(PLANT)
    time.sleep(5)
    stop = site.cli("set", "--all", "--stop").returncode
    site.cli("lock", "--turbine", 1, "--reason", "divers")
    time.sleep(12)

    def joules():
        return [int(line.split()[1]) for line in (site.data(PLANT) / "plant-0/meters").read_text().splitlines()]

    before = joules()
    time.sleep(5)
    power_kw = [round((after - earlier) / 5e3) for earlier, after in zip(before, joules())]
    states = [each["state"] for each in site.turbines()]
    return stop == 0 and max(power_kw) > 20, f"the stop of all exits with {stop}; the turbines show as {states}, and their meters as {power_kw} kW"


run(case)
