#!/usr/bin/env python3
"""Each of three machines has a host and a plant, and the array has been restarted once. In a growth, two of the machines take their reload six
seconds after the first, as over a slow SSH. If the growth exits with 0, a change for all turbines must start at one cycle, or be called late.
With --control the three reload together."""
import re, sys, time
from site_rig import *


class SharedSite(Site):
    """Each service has a folder of its own, though two may have one address."""

    def home(self, machine):
        return self.folder / "machines" / f"{machine[0]}-{machine[1]}"


def case():
    site = SharedSite(turbines=3, hosts=3)
    for copy in site.site.glob("machines/*/array.toml"):
        copy.unlink()
    config = site.site / "array.toml"
    text = config.read_text().replace(f'"{site.address[PLANT]}"', f'"{site.address["host", 0]}"')
    site.address |= {("plant", number): site.address["host", number] for number in range(3)}
    config.write_text(text + "".join(f'\n[[plant]]\naddress = "{site.address["host", number]}"\nfirst_port = 22000\n' for number in (1, 2)))
    site.edit_config()
    site.start()
    time.sleep(2)
    site.terminate(*list(site.services))
    site.start()
    steps = []
    for machine in sorted(site.address, key=lambda each: ["host", "plant", "gateway"].index(each[0])):
        home, delay_s = site.home(machine), 6 * (machine in [("host", 1), ("host", 2)] and "--control" not in sys.argv)
        steps.append(f"if test $TIDAL_ADDRESS = {site.address[machine]}; then sleep {delay_s}; cp -r $TIDAL_FOLDER/. {home} && "
                     f"CONFIGURATION_DIRECTORY={home} RUNTIME_DIRECTORY={home}/runtime MAINPID=$(cat {home}/pid) {ROOT}/deploy/reload || exit 1; fi")
    site.reload = "; ".join(steps)
    need(site.cli("grow", "--turbines", 9, "--reload", site.reload).returncode == 0, "the growth failed")
    time.sleep(10)
    change = site.cli("set", "--all", "--power", "200kW")
    need(change.returncode == 0, "the change was not saved")
    starts = sorted({int(each) for each in re.findall(r"from cycle (\d+)$", change.stdout, re.MULTILINE)})
    need(starts, "every start was late")
    return starts[-1] - starts[0] > 1000, f"the change starts at the cycles {starts}, none of which is called late"


run(case)
