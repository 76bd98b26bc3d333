"""An engineer adds two lines to array.toml, like those that `tidal retire --host` leaves there, and
then runs `tidal init` and reloads. That parts replicas from their disks, so `tidal init` must
refuse it.

The control retires the same hosts with `tidal retire`."""

import subprocess
import time

from _site import TIDAL, main
from _steps import await_current


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    farm.must("set", "--all", "--power", "200kW")
    hosts = sorted(farm.hosts_of(0)[:2])
    if control:
        farm.must("retire", "--host", ",".join(map(str, hosts)), "--reload", farm.reload_command)
    else:
        with open(farm.site / "array.toml", "a") as config:
            config.write(f"\n[[stage]]\nretire_hosts = {hosts}\n")
        init = subprocess.run([TIDAL, "init", farm.site])
        if init.returncode:
            return False, "`tidal init` refuses the edit"
        farm.say("machines that refused:", farm.reload_all())
    time.sleep(8)
    farm.run("status")
    states = farm.brief()
    return (
        not farm.is_whole() or any(state == "safe_stop" for state, _ in states.values()),
        f"turbines: {states}",
    )


main(case, turbines=3, hosts=5)
