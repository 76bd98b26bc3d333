"""A second network is added to a running site, as docs/networks.md says. Then network 0 fails. The
turbines run on, but no gateway serves on network 1, so nobody can stop them.

The control is a site that has had both networks from the start."""
import re
import subprocess
import sys
import time

from _site import PLANT, TIDAL, cut, main

FIRST, SECOND = "127.10", "127.11"


def case(farm, control):
    farm.start()
    farm.await_whole()
    if not control:
        config = farm.site / "array.toml"
        config.write_text(
            re.sub(
                rf'(?m)^address = "{FIRST}(\.\d+\.\d+)".*$',
                rf'\g<0>\nsecond_address = "{SECOND}\1"',
                config.read_text(),
            )
        )
        done = subprocess.run([TIDAL, "init", farm.site], text=True, capture_output=True)
        farm.say("tidal init ->", done.returncode, done.stdout, done.stderr)
        if "http_address" in done.stdout + done.stderr:
            return False, "`tidal init` says that the gateways' http_address needs attention"
        farm.edit_config()
        for machine in farm.addresses:
            farm.deploy(machine)
        for machine in [*farm.gateways, *farm.hosts, PLANT]:
            if machine in farm.hosts:
                farm.must("drain", machine[1])
            farm.terminate(machine)
            farm.launch(machine)
            time.sleep(2)
            if machine in farm.hosts:
                farm.must("wait", machine[1])
                farm.must("undrain", machine[1])
    time.sleep(3)
    farm.await_whole()
    farm.must("status")
    cut((f"{FIRST}.0.0/16", "0.0.0.0/0"), ("0.0.0.0/0", f"{FIRST}.0.0/16"))
    try:
        time.sleep(3)
        statuses = [farm.run("set", "--all", "--stop") for _ in range(2)]
    finally:
        cut()
    time.sleep(2)
    running = [n for n, row in farm.rows().items() if row["state"] == "generating"]
    if 0 not in statuses and running:
        return True, f"with network 0 down no stop could be given, and turbines {running} ran on"
    return False, "the stop was saved over network 1"


main(case, turbines=3, subnets=(FIRST, SECOND) if "--control" in sys.argv else (FIRST,))
