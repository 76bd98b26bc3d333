"""On the plant's machine each reading of a clock takes 2 us, as it does once Linux has given up the
TSC for the HPET or the ACPI timer. Every reading is right, and the samples leave on time. So no
turbine may miss three cycles in a row. --control loads the same library, with 0.2 us.

Needs: quiet cores, since a busy machine gives the same symptom.
"""

import time

from _site import CORES, PLANT, brief, compiled, new_site, run_case, stalls_noted, unexcused_gaps


def case(control):
    with new_site(24) as site:
        site.environments[PLANT] = {
            "LD_PRELOAD": compiled("_clocks.c", site.folder),
            "CLOCK_READ_NS": "200" if control else "2000",
        }
        site.start()
        site.await_service()
        time.sleep(2)
        with stalls_noted(CORES) as stalls:
            began = time.monotonic()
            time.sleep(30)
            ended = time.monotonic()
        summary = site.summary()
        print(brief(summary), f"{len(stalls)} stalls of the machine")
        gaps = unexcused_gaps(site.export(), began, ended, stalls)
        long = sum(each > 2 for each in gaps)
        return long > 0 or sum(gaps) >= 50, (
            f"{sum(gaps)} cycles were missed with the sample on time and no stall near; {long} "
            "gaps "
            f"had over two cycles, and {summary['released_stops']} safe stops were ridden through"
        )


run_case(case)
