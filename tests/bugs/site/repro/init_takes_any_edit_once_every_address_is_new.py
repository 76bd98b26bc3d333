#!/usr/bin/env python3
"""Every turbine has a saved stop. The site moves to another network, so every address in the config changes, and three more hosts and a plant
are written in with the same edit. `tidal init` must refuse that, as it does without the move, or else the stops must hold. The machines keep
their disks. With --control only the addresses change."""
import subprocess, sys, time
from site_rig import *


def case():
    site = Site(turbines=8, hosts=3)
    site.start()
    need(site.cli("set", "--all", "--stop", quiet=True).returncode == 0, "no stop")
    time.sleep(1)
    site.terminate(*list(site.services))
    config, old_network, homes = site.site / "array.toml", site.network, {each: site.home(each) for each in site.address}
    site.network = old_network.replace("127.1", "127.", 1)
    site.address = {each: address.replace(old_network, site.network) for each, address in site.address.items()}
    for machine, home in homes.items():
        home.rename(site.home(machine))
    text = config.read_text().replace(f'"{old_network}.', f'"{site.network}.')
    if "--control" not in sys.argv:
        for machine, last, port in [(("host", 3), 4, 20000), (("host", 4), 5, 20000), (("host", 5), 6, 20000), (("plant", 1), 221, 22000)]:
            site.address[machine] = site.new_address(last)
            text += f'\n[[{machine[0]}]]\naddress = "{site.address[machine]}"\nfirst_port = {port}\n'
    config.write_text(text)
    init = subprocess.run([TIDAL, "init", site.site], capture_output=True, text=True)
    say(init.stdout + init.stderr)
    if init.returncode != 0:
        need("--control" not in sys.argv, "the move alone was refused")
        return False, "tidal init refuses the edit"
    site.deploy()
    time.sleep(10)
    rows = site.turbines()
    running = [each["turbine"] for each in rows if each["state"] in ("starting", "generating")]
    held = [each["turbine"] for each in rows if each["state"] == "held"]
    return bool(running or held), f"tidal init exits with 0; turbines {running} run with no order, and {held} are blocked"


run(case)
