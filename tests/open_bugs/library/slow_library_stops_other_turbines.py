"""After 125 us of a library's call, "other replicas go first" (docs/control-law.md).

Eighteen turbines run a library that passes `tidal law test`. In one rare branch, while the turbine
is curtailed to almost nothing, a call takes about 0.4 ms, a fifth of its budget. Six others run the
shipped law, and must not stop. The control's branch does no such work.

Needs: four cores to fill at real-time priority.
"""

import subprocess
import time

from _site import CONTROL, compile_library, farm, main, need, steal_s

TURBINES, SLOW, CALL_S = 24, 18, 400e-6
WORK = "static volatile double x = 2; static void work(long n) { while (n--) x = 3 / x; }\n"
EXTRA = WORK + "static void extra(float* swap) { if (swap[14] < 20e3f && swap[20] > 1) work(%d); }"
TIMER = (
    WORK
    + """
#include <stdio.h>
#include <time.h>
int main(void) { work(10000000); printf("%f", (double)clock() / CLOCKS_PER_SEC); }
"""
)


def rounds_per_s(folder):
    subprocess.run(
        ["cc", "-O2", "-xc", "-", "-o", folder / "timer"], input=TIMER.encode(), check=True
    )
    return 1e7 / min(float(subprocess.check_output([folder / "timer"])) for _ in range(5))


def case():
    with farm(TURBINES) as site:
        rounds = 0 if CONTROL else CALL_S * rounds_per_s(site.folder)
        site.install("mine", compile_library(site.folder, "mine", EXTRA % rounds))
        site.start()
        site.copy_law("mine")
        site.await_all(lambda one: one["whole_replicas"] == 3, "whole")
        site.must("law", "rollout", "mine", "--turbine", f"0-{SLOW - 1}")
        site.await_all(lambda one: one["speed_urad_s"] > 1_000_000, "at speed", 60)
        before, stolen = site.turbines_now(), steal_s()
        need(all(one["state"] == "generating" for one in before), "a turbine stopped too early")
        order = {"turbines": list(range(SLOW)), "power_limit_w": 10_000}
        need(site.http("/setpoints", order)[0] == 200, "the curtailment was not saved")
        time.sleep(20)
        after = site.turbines_now()
        for old, new in zip(before, after):
            print(
                new["turbine"],
                new["law"],
                new["state"],
                new.get("law_fault"),
                new.get("stop"),
                "missed",
                new["missed_cycles"] - old["missed_cycles"],
                "released stops",
                new["released_stops"] - old["released_stops"],
            )
        print(f"withheld by the hypervisor: {steal_s() - stolen:.2f} s")
        sound = list(zip(before, after))[SLOW:]
        latched = [new["turbine"] for _, new in sound if new["state"] == "safe_stop"]
        stops = sum(new["released_stops"] - old["released_stops"] for old, new in sound)
        missed = sum(new["missed_cycles"] - old["missed_cycles"] for old, new in sound)
        return bool(latched or stops), (
            f"of {len(sound)} turbines under the shipped law, {len(latched)} latched a stop; "
            f"they rode through {stops} more, and missed {missed} cycles"
        )


main(case)
