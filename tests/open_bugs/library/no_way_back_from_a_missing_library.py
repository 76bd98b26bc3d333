"""After a law's fault "the unit still takes orders. Switch back, then give `tidal restart`"
(docs/control-law.md). The library is gone from two of three hosts when the site starts again, so
its turbines stop as `missing`. All hosts are up. In the control, it is gone from all three.
"""

import shutil
import time

from _site import CONTROL, compile_library, farm, main


def case():
    with farm(2) as site:
        site.install("mine", compile_library(site.folder, "mine", "void extra(float* swap) {}"))
        site.start()
        site.copy_law("mine")
        site.await_all(lambda one: one["whole_replicas"] == 3, "whole")
        site.must("law", "rollout", "mine", "--all")
        site.stop()
        for host in site.hosts[: 3 if CONTROL else 2]:
            shutil.rmtree(site.home(host) / "laws/mine")
        for machine in site.addresses:
            site.launch(machine)
        site.await_all(lambda one: one.get("law_fault") == "missing", "missing their law")
        for _ in range(4):
            time.sleep(3)
            status, text = site.run("law", "rollout", "pitch_and_brake", "--all")
            if status == 0:
                break
        print(site.run("status", "--turbine", "0")[1])
        site.run("restart", "--all")
        time.sleep(2)
        states = [one["state"] for one in site.turbines_now()]
        return "safe_stop" in states, f"the turbines are {states}; {text.splitlines()[-1]}"


main(case)
