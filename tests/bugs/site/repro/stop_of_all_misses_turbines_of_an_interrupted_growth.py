#!/usr/bin/env python3
"""The plant shares a machine with gateway 0, as in deploy/ansible/inventory.example.yml. `tidal grow` loses that machine's SSH
between the reloads of its two services, and stops. `tidal set --all --stop` must then leave no turbine running, or not exit
with 0. With --control the plant has a machine of its own."""
import subprocess, sys, time
from site_rig import *

GATEWAY = ("gateway", 0)


class SharedSite(Site):
    """Each service has a folder of its own, though two may have one address."""

    def home(self, machine):
        return self.folder / "machines" / f"{machine[0]}-{machine[1]}"


def case():
    site = SharedSite(turbines=3, hosts=3)
    if "--control" not in sys.argv:
        site.edit_config(f'"{site.address[PLANT]}"', f'"{site.address[GATEWAY]}"')
        site.address[PLANT] = site.address[GATEWAY]
    site.start()
    # As tasks/reload.yml: the machine's services in the inventory's order. SSH is lost just before gateway 0's turn.
    steps = []
    for machine in sorted(site.address, key=lambda each: ["host", "plant", "gateway"].index(each[0])):
        home = site.home(machine)
        step = "false" if machine == GATEWAY else (f"cp -r $TIDAL_FOLDER/. {home} && CONFIGURATION_DIRECTORY={home} "
                                                   f"RUNTIME_DIRECTORY={home}/runtime MAINPID=$(cat {home}/pid) {ROOT}/deploy/reload")
        steps.append(f"if test $TIDAL_ADDRESS = {site.address[machine]}; then {step} || exit 1; fi")
    site.reload = "; ".join(steps)
    need(site.cli("grow", "--turbines", 6, "--reload", site.reload).returncode == 1, "the growth did not stop")
    time.sleep(3)

    def joules():
        return sum(int(line.split()[1]) for file in site.data(PLANT).glob("plant-*/meters") for line in file.read_text().splitlines())

    def mean_w():
        before = joules()
        time.sleep(10)
        return (joules() - before) / 10

    stop = site.cli("set", "--all", "--stop").returncode
    time.sleep(10)
    power_w = mean_w()
    running = [each["turbine"] for each in site.turbines(1) if each.get("run")]
    return stop == 0 and bool(running), f"the stop of all exits with {stop}; 20 s later turbines {running} run, and the plant's meters show {power_w / 1e3:.0f} kW"


run(case)
