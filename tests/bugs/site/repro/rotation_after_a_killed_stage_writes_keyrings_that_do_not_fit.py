#!/usr/bin/env python3
"""`tidal grow` is killed when it has written the site's config, and no machine's. Then the keys are rotated by hand, and a host reboots. Either
the rotation is refused, or the machines take their keyrings. With --control there is no growth."""
import sys, time
from site_rig import *


def case():
    site = Site(turbines=4, hosts=4)
    site.start()
    if "--control" not in sys.argv:
        # The first thing that it does after that is to read the machines' copies, and one is a pipe.
        copy = site.site / "machines" / site.address["host", 0] / "array.toml"
        text = copy.read_text()
        copy.unlink()
        os.mkfifo(copy)
        words = ["grow", "--turbines", 6, "--hosts", site.new_address(5), "--worst-pair", 3, "--reload", site.reload]
        growth = subprocess.Popen(site.command(*words), env=site.environment())
        has_begun = wait_until(lambda: "in_progress = true" in (site.site / "array.toml").read_text()[len(text):], 30, 0.001)
        growth.kill()
        growth.wait()
        copy.unlink()
        copy.write_text(text)
        need(has_begun, "the growth did not begin")
        need(all(each.read_text() == text for each in site.site.glob("machines/*/array.toml")), "the growth got too far")
    if site.cli("keys", "rotate").returncode != 0:
        need("--control" not in sys.argv, "the rotation was refused")
        return False, "tidal keys rotate is refused"
    refusing = [machine for machine in site.address if site.reload_machine(machine) != 0]
    if not refusing:
        return False, "every machine takes its keyring"
    site.restart(refusing[0])
    time.sleep(3)
    return True, f"{refusing} refuse their keyrings, and after a restart the first has the exit status {site.services[refusing[0]].poll()}"


run(case)
