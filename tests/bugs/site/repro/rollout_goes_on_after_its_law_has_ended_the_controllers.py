#!/usr/bin/env python3
"""A third of a second after a turbine gets the new law, all three of its controllers die, as under a law that calls `exit` or writes outside
its memory. The script sends the signals. The turbine is then in a latched safe stop, well within the second for which the rollout watches it, so
the rollout must stop at that first turbine. With --control no controller dies, and the rollout must finish with no stop."""
import signal, subprocess, sys, time
from site_rig import *


def case():
    site = Site(turbines=10, hosts=3)
    site.start()
    titles = {pid: Path(f"/proc/{pid}/cmdline").read_text() for host in range(3) for pid in site.children(("host", host))}
    controllers = [[pid for pid, title in titles.items() if f"turbine {turbine} seat" in title] for turbine in range(10)]
    need(all(len(each) == 3 for each in controllers), "the controllers were not found")
    rollout = subprocess.Popen(site.command("law", "rollout", "storm_control", "--all"), env=site.environment())
    switched, deadline, seen_stopped_first = {}, time.monotonic() + 60, False
    while rollout.poll() is None and time.monotonic() < deadline:
        rows = site.turbines()
        for each in rows:
            if each.get("law") == "storm_control":
                switched.setdefault(each["turbine"], time.monotonic())
        seen_stopped_first |= len(switched) == 1 and rows[0]["condition"] != "commanded"
        for turbine, since in switched.items():
            if time.monotonic() > since + 0.3 and "--control" not in sys.argv:
                send(controllers[turbine], signal.SIGKILL)
                controllers[turbine] = []
        time.sleep(0.02)
    need(rollout.poll() is not None and switched, "the rollout did not run")
    need(seen_stopped_first or "--control" in sys.argv, "the first turbine did not stop in time")
    time.sleep(4)
    stopped = sum("stop" in each for each in site.turbines())
    return stopped > 1, f"the rollout exits with {rollout.returncode}; {len(switched)} turbines have the law, and {stopped} of 10 are in a safe stop"


run(case)
