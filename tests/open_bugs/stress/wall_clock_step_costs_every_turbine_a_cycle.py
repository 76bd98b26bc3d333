"""A time daemon on the plant's machine steps its wall clock by 50 us, every two seconds. Nothing
fails, so no cycle may be missed. --control loads the same library, with steps of zero.

Needs: quiet cores, since a busy machine gives the same symptom.
"""

import time

from _site import CORES, PLANT, brief, compiled, new_site, run_case, stalls_noted, unexcused_gaps


def case(control):
    with new_site(24) as site:
        site.environments[PLANT] = {
            "LD_PRELOAD": compiled("_clocks.c", site.folder),
            "WALL_STEP_US": "0" if control else "50",
            "WALL_PERIOD_MS": "2000",
        }
        site.start()
        site.await_service()
        time.sleep(2)
        with stalls_noted(CORES) as stalls:
            began = time.monotonic()
            time.sleep(12)
            ended = time.monotonic()
        print(brief(site.summary()), f"{len(stalls)} stalls of the machine")
        gaps = unexcused_gaps(site.export(), began, ended, stalls)
        return sum(gaps) >= 24, f"24 turbines missed {sum(gaps)} cycles with no stall near, in 12 s"


run_case(case)
