"""The format is raised. Hosts and plant come back with disks from before; both gateways keep
theirs, and object. After the confirmation the format must not be lower. The control keeps the
disks."""

import time

from _site import PLANT, SetupError, main
from _steps import NEXT, await_current, copy_disks, put_disks_back, run_next


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    farm.stop()
    copy_disks(farm, farm.hosts + [PLANT])
    farm.start(**NEXT)
    farm.await_whole()
    await_current(farm)
    if run_next(farm, "raise-format"):
        raise SetupError("not raised")
    time.sleep(2)
    farm.stop()
    put_disks_back(farm, [] if control else farm.hosts + [PLANT])
    farm.start(**NEXT)
    time.sleep(4)
    farm.run("confirm-locks", "--all", "--reason", "permits checked")
    farm.await_whole()
    formats = farm.get("hosts")["formats"]
    check = farm.run("upgrade", "--check", "--config", farm.site / "array.toml")
    return (
        formats != [{"format": 255, "units": 2}],
        f"formats {formats}; the old build's `upgrade --check` exits with {check}",
    )


main(case, turbines=2)
