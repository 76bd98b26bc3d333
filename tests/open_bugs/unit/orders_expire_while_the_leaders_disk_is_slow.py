#!/usr/bin/env python3
"""One slow disk must cost no order, since any two disks save it.

Each sync of the leader's store takes 1.5 s; strace delays it, as the controller is linked
statically. Forty operators set one turbine's limit for five seconds, each waiting for an answer
before the next. With --control, a follower's disk is slow in its place.

Needs: quiet cores, since a busy machine gives the same symptom.
"""

import subprocess
import time
from pathlib import Path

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
        seat = next(
            it["replica"] for it in site.api("/turbines/0")[1]["replicas"] if it["role"] == role
        )
        [pid] = site.pids([("turbine", 0, seat)])
        threads = Path(f"/proc/{pid}/task").iterdir()
        saver = next(it.name for it in threads if (it / "comm").read_text() == "tidal-saver\n")
        slow = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=1500000"]
        tracer = subprocess.Popen(["strace", "-q", "-o", site.folder / "syncs", "-p", saver, *slow])
        try:
            time.sleep(0.5)
            operate(site, 1, 3)  # time for the unit to notice the slow disk
            outcomes = operate(site, 40, 5)
        finally:
            tracer.terminate()
            tracer.wait()
        if "DELAYED" not in (site.folder / "syncs").read_text():
            raise NotSetUp("no sync was delayed")
        print(f"before, in 1 s: {dict(healthy)}; with the slow disk, in 5 s: {dict(outcomes)}")
        failed = outcomes.total() - outcomes["saved"]
        rate = outcomes["saved"] // 5
        verdict = f"{failed} of {outcomes.total()} orders failed, and {rate} a second were saved"
        return failed > 0, verdict


run_case(case)
