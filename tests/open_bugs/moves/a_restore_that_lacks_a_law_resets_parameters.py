"""A backup is taken under a library. The turbine then goes back to the shipped law, the library is
removed, and an engineer lowers the cut-out, which parks the turbine. A restore finds the library
missing, and leaves the turbine out. So it must keep its cut-out, and stay parked.

With --host-down the library stays, and a dead host bars the switch. The control has no restore."""

import shutil
import sys
import time

from _site import SetupError, main, wait_until
from _steps import await_current, install_library, laws

CUT_OUT_MM_S = 2000


def case(farm, control):
    for machine in farm.addresses:
        farm.deploy(machine)
    install_library(farm)
    farm.start()
    farm.await_whole()
    await_current(farm)
    farm.must("law", "rollout", "mine", "--all", "--untested", quiet=True)
    farm.must("backup", farm.folder / "backup")
    farm.must("law", "rollout", "pitch_and_brake", "--all", "--untested", quiet=True)
    farm.must("parameters", "set", f"cut_out_mm_s={CUT_OUT_MM_S}", "--all")
    if "--host-down" in sys.argv:
        farm.kill(farm.hosts[0])
    else:
        farm.must("law", "remove", "mine")
        for machine in farm.addresses:
            shutil.rmtree(farm.home(machine) / "laws/mine")
        wait_until(lambda: "mine" not in laws(farm), 5, 0.2)
    if not wait_until(lambda: farm.rows()[0]["state"] == "parked", 30, 0.2):
        raise SetupError(f"the turbine has not parked: {farm.rows()[0]}")

    if not control:
        status = farm.run("restore", farm.folder / "backup", "--setpoints")
        if status != 1 or "Left out: turbines 0" not in farm.output:
            raise SetupError("the restore did not leave the turbine out")
    time.sleep(0.5)
    wait_until(lambda: farm.rows()[0]["state"] == "generating", 20, 0.2)
    row = farm.rows()[0]
    cut_out = farm.get("parameters")["turbines"][0]["parameters"]["cut_out_mm_s"]
    return (
        cut_out != CUT_OUT_MM_S,
        f"the turbine is {row['state']} under {row['law']} in a flow of {row['flow_mm_s']} mm/s, "
        f"with a cut-out of {cut_out}",
    )


main(case, turbines=1)
