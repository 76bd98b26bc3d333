""""What it prints or logs is dropped, and every clock shows record 2" (docs/discon.md).

The library prints a line with the local time at start-up, and another when it is curtailed to
almost nothing. It passes its test. The control's lines have the time in plain seconds.
"""

import time

from _site import CONTROL, compile_library, farm, main, need

EXTRA = """
static void note(const char* text) {
  const time_t now = time(NULL);
  %s;
}
static void extra(float* swap) {
  static int noted;
  if (swap[0] == 0) note("started");
  if (swap[14] < 20e3f && swap[20] > 1.0f && !noted++) note("curtailed");
}
"""


def case():
    with farm(3) as site:
        line = 'printf("%s %ld\\n", text, now)' if CONTROL else 'printf("%s %s", text, ctime(&now))'
        site.install("mine", compile_library(site.folder, "mine", EXTRA % line))
        site.start()
        site.copy_law("mine")
        site.await_all(lambda one: one["whole_replicas"] == 3, "whole")
        site.must("law", "rollout", "mine", "--all")
        site.await_all(lambda one: one["speed_urad_s"] > 1_000_000, "at speed", 60)
        order = {"turbines": list(range(site.turbines)), "power_limit_w": 10_000}
        need(site.http("/setpoints", order)[0] == 200, "the curtailment was not saved")
        time.sleep(8)
        print(*[line for line in site.log(("host", 0)).splitlines() if "failed" in line][:1])
        faults = [one["law_fault"] for one in site.turbines_now() if one.get("law_fault")]
        return bool(faults), f"{len(faults)} of {site.turbines} turbines latched a stop: {faults}"


main(case)
