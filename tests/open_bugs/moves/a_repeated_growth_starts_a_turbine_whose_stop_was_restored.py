"""A turbine that a growth added is stopped by an operator, and backed up. Every disk is lost, and
the backup restored. The growth's command is then repeated, which "says so already". The stop
must hold. With --forced only the hosts lose their disks, and the cold starts are forced.

The control restarts the site with its disks."""

import shutil
import sys
import time

from _site import SetupError, main
from _steps import await_current, rebuild


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    grow = "grow", "--turbines", 3, "--reload", farm.reload_command
    farm.must(*grow)
    farm.must("set", "--turbine", 2, "--stop")
    farm.must("backup", farm.folder / "backup")
    if control:
        farm.stop()
        farm.start()
        farm.await_whole()
        await_current(farm)
    elif "--forced" in sys.argv:
        farm.stop()
        for host in farm.hosts:
            shutil.rmtree(farm.home(host) / "data")
        farm.start()
        time.sleep(4)
        for turbine in range(3):
            farm.run(
                "force-cold-start",
                "--turbine",
                turbine,
                "--generation",
                0,
                "--revision",
                0,
                quiet=True,
            )
        farm.await_whole()
    else:
        rebuild(farm)
    if "--forced" not in sys.argv:
        farm.must("restore", farm.folder / "backup", "--setpoints", "--ledgers")
    if farm.rows()[2]["run"]:
        raise SetupError("it runs already")
    farm.run(*grow)
    time.sleep(1)
    return farm.rows()[2]["run"], f"the stopped turbine is {farm.rows()[2]['state']}"


main(case, turbines=2)
