#!/usr/bin/env python3
"""The upgrade is complete and the format raised. Then gateway 1 is started on the previous release, and an operator lowers the export
limit through it. The gateway or the order must be refused, or the limit must come into force. With --control the config has been
given a `site_id` first, as the manual says. OLD_TIDAL names the previous release's `tidal` (commit e275f5e0)."""
import os, sys, time
from site_rig import *


def case():
    older = Path(need(os.environ.get("OLD_TIDAL"), "needs OLD_TIDAL"))
    site = Site(turbines=3, hosts=3, tidal=older)
    site.start()
    site.tidal = TIDAL
    for machine in site.address:
        site.restart(machine)
        time.sleep(1.5)
        site.await_health()
    need(wait_until(lambda: site.cli("raise-format").returncode == 0, 10), "the raise is refused")
    if "--control" in sys.argv:
        site.edit_config("\nrecords_cap_mib", "\nsite_id = 7\nrecords_cap_mib")
        need(not any(map(site.reload_machine, site.address)), "a machine refuses the id")
    need(site.cli("export-limit", "1.2", "--ramp", "60").returncode == 0, "no first limit")
    need(wait_until(lambda: site.get("export-limit")["output_w"] > 1e6, 40), "the farm does not produce")

    site.restart(("gateway", 1), tidal=older)
    time.sleep(4)
    if site.services["gateway", 1].poll() is not None:
        return False, "the gateway does not start: " + site.log(("gateway", 1)).splitlines()[-1]
    url = json.loads((site.site / "access.json").read_text())["gateways"][1]
    answer = subprocess.run([TIDAL, "export-limit", "0.4", "--gateway", url, "--token-file", site.site / "gateway.token"],
                            env=site.environment(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    say(f"exit {answer.returncode}: {answer.stdout}")
    if answer.returncode != 0 and "stands" not in answer.stdout:
        return False, "the order is refused"
    time.sleep(35)
    shown = [site.get("export-limit", gateway) for gateway in (0, 1)]
    power_w = sum(each["power_w"] for each in site.turbines())
    return power_w > 500e3, f"35 s after an order of 400 kW that stands, the farm gives {power_w / 1e3:.0f} kW, and the gateways show {[each['state'] for each in shown]}"


run(case)
