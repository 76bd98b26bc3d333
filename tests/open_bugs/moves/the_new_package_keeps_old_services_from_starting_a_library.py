"""A site of the last release runs a library. This build is installed over it, which restarts
nothing. Host 0 then dies, and the spare must take over. But it can no longer start the library.

With --back the last release is installed over this build. The control installs nothing.

Needs: TIDAL_3BDDFC9D."""
import os
import shutil
import sys
from pathlib import Path

from _site import TIDAL, main, wait_until
from _steps import await_current, install_library

SPARE = 3


def install(build, folder):
    """As dpkg does, it renames each new file over the old one."""
    folder.mkdir(exist_ok=True)
    for program in [build / "tidal", *build.glob("tidal-*")]:
        Path(shutil.copy(program, folder / "new")).rename(folder / program.name)


def case(farm, control):
    builds = [Path(os.environ["TIDAL_3BDDFC9D"]), TIDAL.parent]
    first, second = reversed(builds) if "--back" in sys.argv else builds
    programs = farm.folder / "programs"
    install(first, programs)
    farm.tidal = programs / "tidal"
    for machine in farm.addresses:
        farm.deploy(machine)
    install_library(farm)
    farm.start()
    farm.await_whole()
    await_current(farm)
    farm.must("law", "rollout", "mine", "--all", "--untested", quiet=True)
    if not control:
        install(second, programs)
    farm.kill(("host", 0))
    took_over = wait_until(lambda: farm.get("hosts")["hosts"][SPARE]["whole"] == 2, 20, 0.2)
    farm.run("hosts")
    farm.say(farm.log(("host", SPARE))[-600:])
    verb = "took" if took_over else "did not take"
    return not took_over, f"the spare {verb} over: {farm.brief()}"


main(case, turbines=2, spares=1, edits=[("spare_after_s = ", "spare_after_s = 2 #")])
