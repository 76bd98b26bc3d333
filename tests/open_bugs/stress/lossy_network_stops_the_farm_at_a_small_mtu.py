"""Two networks with an MTU of 1420 (WireGuard's), and 50 turbines in one station. Network 1 loses a
fifth of its packets for 25 s. Network 0 loses none, so no turbine may stop.

--control keeps the loss, with an MTU of 1500. --no-loss keeps the MTU, and loses nothing.

Needs: four cores to fill at real-time priority.
"""

import sys
import time

from _site import NotSetUp, Path, brief, new_site, nft, port_of, run_case, stolen_s


def case(control):
    with new_site(50, networks=2, station=50, mtu=1500 if control else 1420) as site:
        site.start()
        site.await_service()
        time.sleep(3)
        if not site.is_whole():
            raise NotSetUp(f"unsteady before the fault: {site.summary()}")
        ports = ", ".join(port_of(machine, 1) for machine in site.addresses)
        if "--no-loss" not in sys.argv:
            nft(
                "table bridge lossy { chain passing { type filter hook forward priority 0; "
                f"iifname {{ {ports} }} numgen random mod 100 < 20 drop; }}; }}"
            )
        began, stolen = time.monotonic(), stolen_s()
        while time.monotonic() - began < 25:
            time.sleep(2.5)
            with site.inside(("host", 0)):
                held = Path("/proc/thread-self/net/sockstat").read_text().splitlines()[-1]
            print(f"{time.monotonic() - began:3.0f} s", brief(site.summary()), "host 0", held)
        status = site.status()
        summary = status["summary"]
        print(
            "networks:",
            [each["state"] for each in status["networks"]],
            f"CPU withheld: {stolen_s() - stolen:.2f} s",
        )
        stopped = summary["states"]["safe_stop"]
        return stopped > 0, (
            f"{stopped} of 50 turbines latched and {summary['missed_cycles']} "
            "cycles were missed, though network 0 and every machine were sound"
        )


run_case(case)
