"""A site of 3bddfc9d grows by one turbine, and is upgraded but not raised. Its hosts and its plant
then lose their disks, and its gateways keep theirs. Every unit must come back in format 12, so that
the site can still be rolled back (G6). In the control the site has both turbines from the start.

Needs: the release 3bddfc9d in TIDAL_3BDDFC9D.
"""

import os
import shutil
import sys
from pathlib import Path

from _site import PLANT, TIDAL, SetupError, main, wait_until


def formats(farm):
    return [farm.get(f"turbines/{turbine}").get("format") for turbine in range(2)]


def case(farm, control):
    if "TIDAL_3BDDFC9D" not in os.environ:
        raise SetupError("TIDAL_3BDDFC9D is not set")
    farm.tidal = Path(os.environ["TIDAL_3BDDFC9D"]).absolute() / "tidal"
    farm.start()
    farm.await_whole()
    if not control:
        farm.must("grow", "--turbines", 2, "--reload", farm.reload_command)
    earlier, farm.tidal = farm.tidal, TIDAL
    for machine in farm.addresses:
        farm.terminate(machine)
        farm.launch(machine)
        wait_until(lambda: not farm.is_whole(), 1, 0.1)
        farm.await_whole()
    farm.say("formats after the upgrade:", formats(farm))
    if formats(farm) != [12, 12]:
        raise SetupError("the site is not in format 12")

    farm.kill(PLANT, *farm.hosts)
    for machine in [PLANT, *farm.hosts]:
        shutil.rmtree(farm.home(machine) / "data")
    wait_until(lambda: formats(farm) == [None, None], 1, 0.1)
    for machine in [PLANT, *farm.hosts]:
        farm.launch(machine)
    wait_until(lambda: all(row["whole_replicas"] == 3 for row in farm.rows().values()), 15, 0.1)
    farm.run("confirm-locks", "--all", "--reason", "permits checked")
    farm.await_whole()
    found = formats(farm)

    farm.terminate(farm.hosts[0])
    farm.launch(farm.hosts[0], earlier)
    wait_until(lambda: not farm.is_whole(), 1, 0.1)
    wait_until(farm.is_whole, 5, 0.2)
    return found != [12, 12], (
        f"with no raise, the units are in formats {found}; "
        f"with host 0 rolled back, their states and whole replicas are {farm.brief()}"
    )


main(case, turbines=2 if "--control" in sys.argv else 1)
