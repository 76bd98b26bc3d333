"""A faulty library latches the rollout's first turbine, so a repeat is refused. The site then loses
power, and the plant its disk. The status still shows `faulty_law` as the stop's earlier cause, so a
repeat must still switch nothing.

In the control the plant keeps its disk."""

import shutil
import subprocess
import time
from pathlib import Path

from _site import PLANT, SetupError, main, wait_until
from _steps import await_current, laws

ROLLOUT = "law", "rollout", "faulty", "--all", "--untested"


def install_faulty_library(farm):
    call = "if (*failure == 0) control(records);"
    source = Path("examples/discon/controller.c").read_text()
    source = source.replace(call, call + " if (records[1] > 0.3) *failure = -1;")
    library = farm.folder / "faulty.so"
    command = ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-lm", "-o", library]
    subprocess.run(command, input=source, text=True, check=True)
    farm.must("law", "install", "faulty", library, "--input", "examples/discon/settings.txt")
    for machine in farm.addresses:
        shutil.copytree(farm.site / "laws", farm.home(machine) / "laws")


def case(farm, control):
    install_faulty_library(farm)
    farm.start()
    farm.await_whole()
    if not wait_until(lambda: farm.rows()[0]["state"] == "generating", 20, 0.2):
        raise SetupError("turbine 0 does not generate")
    for _ in range(2):
        if farm.run(*ROLLOUT, quiet=True) != 1 or laws(farm)["faulty"] != [0]:
            raise SetupError(f"the rollout did not stop at turbine 0: {farm.output}")
    time.sleep(1)

    farm.kill(PLANT)
    farm.kill(*farm.services)
    if not control:
        shutil.rmtree(farm.home(PLANT) / "data")
    farm.start()
    farm.await_whole()
    await_current(farm)
    time.sleep(1)
    row = farm.rows()[0]
    if row.get("earlier_cause", row["stop"]["cause"]) != "faulty_law":
        raise SetupError(f"the gateway does not know of the fault: {row}")
    farm.must("restart", "--unproven")
    status = farm.run(*ROLLOUT)
    switched = laws(farm)["faulty"]
    return switched != [0], f"the repeat exits with {status}, and turbines {switched} have the law"


main(case, turbines=3)
