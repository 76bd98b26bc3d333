"""The turbine runs a library whose start-up takes 6 s of the 10 s allowed. A spare replaces host 0.
The host returns, and the manual's `tidal wait` and `tidal hand-back` must then succeed.

In the control the library starts at once."""

import shutil
import subprocess
import time
from pathlib import Path

from _site import SetupError, main, wait_until

START_UP_S = 6
TRIAL_ROUNDS = 200_000_000
SPIN = "volatile double x = 2; for (long i = 0; i < {}L; ++i) x = x / 3 + 1;\n"


def build_library(folder, start_up_s):
    def compile_to(name, source, *flags):
        command = ["cc", "-O2", *flags, "-xc", "-", "-lm", "-o", folder / name]
        subprocess.run(command, input=source, text=True, check=True)
        return folder / name

    trial = compile_to("trial", f"int main(void) {{ {SPIN.format(TRIAL_ROUNDS)} }}")
    began = time.monotonic()
    subprocess.run([trial], check=True)
    rounds = int(TRIAL_ROUNDS * start_up_s / (time.monotonic() - began))
    source = Path("examples/discon/controller.c").read_text()
    opening = "FILE* file = fopen"
    source = source.replace(opening, SPIN.format(rounds) + opening)
    return compile_to("slow.so", source, "-shared", "-fPIC")


def case(farm, control):
    library = build_library(farm.folder, 0 if control else START_UP_S)
    farm.must("law", "install", "slow", library, "--input", "examples/discon/settings.txt")
    for machine in farm.addresses:
        shutil.copytree(farm.site / "laws", farm.home(machine) / "laws")
    farm.start()
    farm.await_whole()
    farm.must("law", "rollout", "slow", "--all", "--untested", quiet=True)
    farm.kill(farm.hosts[0])
    if not wait_until(lambda: farm.get("hosts")["hosts"][3]["whole"], 25, 0.2):
        raise SetupError("the spare did not take over")
    farm.launch(farm.hosts[0])
    time.sleep(3)
    farm.must("wait", 0)
    status = farm.run("hand-back", "--host", 0)
    return status != 0, f"the hand-back to a sound host exits with {status}: {farm.output}"


main(case, turbines=1, spares=1, edits=[("spare_after_s = 20", "spare_after_s = 2")])
