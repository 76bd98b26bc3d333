#!/usr/bin/env python3
"""An upgrade has left gateway 1 on the previous release, and the engineer raises the format. An operator then lowers the export
limit through that gateway. Either the raise or the order must be refused, or the limit must come into force. With --control
gateway 1 is upgraded too. Needs the previous release's programs (commit e275f5e0): OLD_TIDAL names its `tidal`."""
import os, sys, time
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3, tidal=Path(need(os.environ.get("OLD_TIDAL"), "needs OLD_TIDAL")))
    site.start()
    site.tidal = TIDAL
    for machine in [("host", 0), ("host", 1), ("host", 2), ("gateway", 0)] + [("gateway", 1)] * ("--control" in sys.argv):
        site.restart(machine)
        time.sleep(1.5)
        site.await_health()
    if site.cli("raise-format").returncode != 0:
        return False, "the raise is refused"
    urls = json.loads((site.site / "access.json").read_text())["gateways"]

    def order(gateway, *words):
        words = [TIDAL, "export-limit", *words, "--gateway", urls[gateway], "--token-file", site.site / "gateway.token"]
        return subprocess.run(words, env=site.environment(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def joules():
        return sum(int(line.split()[1]) for line in (site.data(PLANT) / "plant-0/meters").read_text().splitlines())

    need(order(0, "1.2", "--ramp", "60").returncode == 0, "no first limit")
    need(wait_until(lambda: site.get("export-limit")["output_w"] > 1e6, 40), "the farm does not produce")
    answer = order(1, "0.4")
    say(answer.stdout)
    if answer.returncode != 0 and "stands" not in answer.stdout:
        return False, "the order is refused"
    time.sleep(32)
    before = joules()
    time.sleep(10)
    power_w = (joules() - before) / 10
    states = [site.get("export-limit", gateway)["state"] for gateway in (0, 1)]
    return power_w > 500e3, f"32 s after an order of 400 kW that stands, the plant's meters show {power_w / 1e3:.0f} kW, and the gateways show {states}"


run(case)
