"""A library joins its folder of tables, "./", and "/derating.txt". That file is beside its input.
It must get the derating, or be refused (D1). In the control the path has one slash."""

import shutil
import time

from _site import CONTROL, EXAMPLE, compile_library, farm, main

EXTRA = """
static float most_nm = 1e9;
static void extra(float* swap) {
  if (swap[0] == 0) {
    FILE* file = fopen("%s/derating.txt", "r");
    if (file && fscanf(file, "%%f", &most_nm) == 1) fclose(file);
  }
  if (swap[46] > most_nm) swap[46] = most_nm;
}
"""
MOST_NM, W_PER_NM_AND_RAD_S = 6000, 53 * 0.944


def case():
    with farm(1, gateways=1) as site:
        settings = shutil.copy(EXAMPLE / "settings.txt", site.folder)
        (site.folder / "derating.txt").write_text(f"{MOST_NM}\n")
        library = compile_library(site.folder, "derated", EXTRA % ("." if CONTROL else "./"))
        status, text = site.run("law", "install", "derated", library, "--input", settings)
        if status != 0 and "derating" in text:
            return False, text
        site.start()
        for machine in site.hosts + site.gateways:
            if not (site.home(machine) / "laws/derated").exists():
                site.copy_law("derated", [machine])
        site.await_all(lambda row: row["state"] == "generating", "generating")
        site.await_all(lambda row: row["whole_replicas"] == 3, "whole")
        site.must("law", "rollout", "derated", "--all")
        time.sleep(20)
        [row] = site.turbines_now()
        torque_nm = round(row["power_w"] / (row["speed_urad_s"] / 1e6 * W_PER_NM_AND_RAD_S))
        return torque_nm > 1.05 * MOST_NM, (
            f"the library is installed and rolled out, and holds {torque_nm} Nm; "
            f"its table allows {MOST_NM}"
        )


main(case)
