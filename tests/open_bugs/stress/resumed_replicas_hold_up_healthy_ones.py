"""100 turbines in stations of 50, on three hosts whose one core each is about half busy. Replica 0
of each unit is paused for 1.8 s and then resumed, sixteen times. Each unit always has two healthy
replicas, so no cycle may be missed.

--control kills the paused replicas in place of resuming them, so that they rejoin from nothing.

Needs: four cores to fill at real-time priority.
"""


import os
import signal
import time

from _site import CORES, brief, new_site, run_case, stalls_noted, unexcused_gaps, wait_until
from harness.launcher import send_signal

TURBINES, ROUNDS = 100, 16


def case(control):
    with new_site(TURBINES, station=50) as site:
        site.start()
        site.await_service()
        time.sleep(2)
        returns = []
        with stalls_noted(CORES) as stalls:
            for _ in range(ROUNDS):
                pids = site.pids([("turbine", each, 0) for each in range(TURBINES)])
                send_signal(pids, signal.SIGSTOP)
                time.sleep(1.8)
                os.sched_setaffinity(0, CORES[3:])  # so that no replica holds up the next signal
                returns.append(time.monotonic())
                send_signal(pids, signal.SIGKILL if control else signal.SIGCONT)
                os.sched_setaffinity(0, CORES)
                time.sleep(1.2)
                wait_until(site.is_whole, 5, 0.2)
        print(brief(site.summary()), f"{len(stalls)} stalls of the machine")
        read = site.export()
        gaps = [unexcused_gaps(read, at - 0.02, at + 0.3, stalls) for at in returns]
        missed = list(map(sum, gaps))
        return sum(each > 2 for each in missed) >= 4, (
            f"cycles missed within 0.3 s of each return, with no stall near: {missed}; "
            f"at most {max(sum(gaps, [0]))} in a row"
        )


run_case(case)
