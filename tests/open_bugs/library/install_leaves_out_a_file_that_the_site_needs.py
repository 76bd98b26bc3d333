"""`laws/NAME` gets "every other file that it reads at start-up" (docs/discon.md).

The library reads an optional table, which holds a floor for the pitch, if record 28 says that each
blade is pitched. At this site it does. The control's library reads the table whatever record 28 is.
"""

import shutil
import time

from _site import BLADES, CONTROL, EXAMPLE, compile_library, farm, main

FLOOR_DEG = 40
EXTRA = """
static float floor_rad;
static void extra(float* swap) {
  FILE* table = swap[0] == 0 && %s ? fopen("blades.txt", "r") : NULL;
  if (table != NULL && fscanf(table, "%%f", &floor_rad) == 1) floor_rad *= M_PI / 180;
  swap[41] = swap[42] = swap[44] = fmaxf(swap[44], floor_rad);
}
"""


def case():
    with farm(3) as site:
        site.edit_config("[[host]]", BLADES + "[[host]]")
        settings = shutil.copy(EXAMPLE / "settings.txt", site.folder)
        (site.folder / "blades.txt").write_text(f"{FLOOR_DEG}\n")
        extra = EXTRA % ("1" if CONTROL else "swap[27] == 1")
        site.install("mine", compile_library(site.folder, "mine", extra), settings)
        print("installed:", *sorted(one.name for one in (site.site / "laws/mine/inputs").iterdir()))
        site.start()
        site.copy_law("mine")
        site.await_all(lambda one: one["whole_replicas"] == 3, "whole")
        site.must("law", "rollout", "mine", "--all", "--untested")
        time.sleep(15)
        lowest = min(one["pitch_mdeg"] for one in site.turbines_now()) / 1e3
        return (
            lowest < FLOOR_DEG - 2,
            f"the floor is {FLOOR_DEG} deg, and the pitch is {lowest} deg",
        )


main(case)
