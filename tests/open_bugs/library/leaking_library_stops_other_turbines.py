"""A library that leaks must stop only the turbines at which it does so (docs/promises.md).

Twelve turbines run a library that passes `tidal law test`. In one rare branch, while the
turbine is curtailed to almost nothing, it allocates a work buffer in each call and never frees it.
Six others run the shipped law, and must not stop. The control frees the buffer.

Needs: four cores to fill at real-time priority.
"""

import time

from _site import CONTROL, compile_library, farm, main, need, steal_s

TURBINES, LEAKING = 18, 12
EXTRA = """
static char* volatile work;
static void extra(float* swap) {
  if (swap[14] > 20e3f || swap[20] < 1.0f) return;
  work = malloc(2048);
  %s
}
"""


def case():
    with farm(TURBINES) as site:
        extra = EXTRA % ("free(work);" if CONTROL else "")
        site.install("mine", compile_library(site.folder, "mine", extra))
        site.start()
        site.copy_law("mine")
        site.await_all(lambda one: one["whole_replicas"] == 3, "whole")
        chosen = ["--turbine", f"0-{LEAKING - 1}"]
        site.must("law", "rollout", "mine", *chosen)
        site.await_all(lambda one: one["speed_urad_s"] > 1_000_000, "at speed", 60)
        before, stolen = site.turbines_now(), steal_s()
        need(all(one["state"] == "generating" for one in before), "a turbine stopped too early")
        order = {"turbines": list(range(LEAKING)), "power_limit_w": 10_000}
        need(site.http("/setpoints", order)[0] == 200, "the curtailment was not saved")
        time.sleep(45)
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
        sound = list(zip(before, after))[LEAKING:]
        latched = [new["turbine"] for _, new in sound if new["state"] == "safe_stop"]
        stops = sum(new["released_stops"] - old["released_stops"] for old, new in sound)
        missed = sum(new["missed_cycles"] - old["missed_cycles"] for old, new in sound)
        return bool(latched or stops), (
            f"of {len(sound)} turbines under the shipped law, {len(latched)} latched a stop; "
            f"they rode through {stops} more, and missed {missed} cycles"
        )


main(case)
