"""A turbine's saved law is a library. The hosts come back with older disks, and both gateways
object that the turbine has lost that law. `tidal law remove` must refuse to delete it.

The control restarts the site with its own disks."""

import shutil
import time

from _site import PLANT, SetupError, main, wait_until
from _steps import await_current, copy_disks, install_library, laws, put_disks_back


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    install_library(farm)
    farm.stop()
    copy_disks(farm, farm.hosts + [PLANT])
    farm.start()
    farm.await_whole()
    farm.must("law", "rollout", "mine", "--turbine", 0, "--untested")
    farm.stop()
    if not control:
        put_disks_back(farm, farm.hosts + [PLANT])
    farm.start()
    if control:
        farm.await_whole()
    elif not wait_until(lambda: farm.rows().get(0, {}).get("objecting_gateways"), 20):
        raise SetupError("none objects")
    time.sleep(1)
    farm.run("status", "--turbine", 0)
    if farm.run("law", "remove", "mine") != 0:
        return False, "the library is kept"
    for machine in farm.addresses:  # as laws.yml -e remove=mine does, which the command asks for
        shutil.rmtree(farm.home(machine) / "laws/mine")
    time.sleep(2)
    farm.run("confirm-locks", "--all", "--reason", "permits checked")
    farm.say(farm.brief(), laws(farm))
    return True, "`tidal law remove` deleted the saved law of turbine 0"


main(case, turbines=2)
