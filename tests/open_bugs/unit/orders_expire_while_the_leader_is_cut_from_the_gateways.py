#!/usr/bin/env python3
"""One replica that is cut off must cost no order: the other two forward them to the leader.

The leader's host is cut from the gateways, and from nothing else. Forty operators set one turbine's
limit for five seconds, each waiting for an answer before the next. With --control, a follower's
host is cut in its place.

Needs: quiet cores, since a busy machine gives the same symptom.
"""

import subprocess
import time

from _site import NotSetUp, run_case, small_site
from _load import operate


def case(control):
    with small_site(turbines=1) as site:
        site.start()
        site.require_service()
        time.sleep(2)
        if set(healthy := operate(site, 40, 1)) != {"saved"}:
            raise NotSetUp(f"orders fail without a fault: {healthy}")
        role = "following" if control else "leading"
        host = next(
            it["host"] for it in site.api("/turbines/0")[1]["replicas"] if it["role"] == role
        )
        own = site.addresses["host", host]
        gateways = "{" + ",".join(site.addresses[each] for each in site.gateways) + "}"
        rules = f"""table ip cut {{ chain input {{ type filter hook input priority 0;
            ip saddr {own} ip daddr {gateways} drop
            ip saddr {gateways} ip daddr {own} drop
        }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        try:
            time.sleep(3)
            outcomes = operate(site, 40, 5)
        finally:
            subprocess.run(["nft", "delete", "table", "ip", "cut"])
        print(f"before the cut, in 1 s: {dict(healthy)}; during it, in 5 s: {dict(outcomes)}")
        failed = outcomes.total() - outcomes["saved"]
        rate = outcomes["saved"] // 5
        verdict = f"{failed} of {outcomes.total()} orders failed, and {rate} a second were saved"
        return failed > 0, verdict


run_case(case)
