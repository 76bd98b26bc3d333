"""Takes a real turbine through `tidal-turbine test`, in the place of the person at its sensors."""

import subprocess
from pathlib import Path
from typing import Callable

from .launcher import PLANT, Site, eventually

# How the lines begin that ask for something to be done. Resetting the switch follows the last.
STEPS = (
    "Unplug rotor_speed", "Plug rotor_speed", "Unplug second_speed", "Plug second_speed",
    "Trip overspeed_switch", "Passed",
)


def begin_proof_test(site: Site, turbine: int) -> "subprocess.Popen[str]":
    program = Path(site.tidal).with_name("tidal-turbine")
    config = site.home(PLANT) / "array.toml"
    return subprocess.Popen(
        [program, "test", "--turbine", str(turbine), "--config", config, "--yes"],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
    )


def follow_proof_test(site: Site, turbine: int, act: Callable[[str], object]) -> tuple[int, str]:
    """Calls `act` with each of STEPS as it comes. Returns the exit status and the output."""
    with begin_proof_test(site, turbine) as command:
        lines = []
        for line in command.stdout or ():
            lines.append(line)
            for step in filter(line.startswith, STEPS):
                act(step)
    return command.returncode, "".join(lines)


def pass_proof_test(site: Site, turbine: int, act: Callable[[str], object]) -> None:
    """The site must have been started. The turbine then still needs its `tidal restart`."""

    def is_in_service() -> bool:
        status = site.ask("status", "--turbine", turbine)[1] or {}
        return bool(status.get("stop")) and status.get("whole_replicas") == 3

    eventually(is_in_service, f"the stop of untested turbine {turbine}")
    status, output = follow_proof_test(site, turbine, act)
    assert status == 0, f"Turbine {turbine} did not pass its proof test:\n{output}"
