"""Two of five hosts are gone for good, so one turbine is latched and the others have two replicas.
`tidal retire --host` says to "mend or retire that turbine first". If it does, that must be
possible.

The control loses one host."""

import re
import time

from _site import main
from _steps import await_current


def case(farm, control):
    farm.start()
    farm.await_whole()
    await_current(farm)
    time.sleep(2)
    dead = [0] if control else [0, 1]
    farm.kill(*[("host", host) for host in dead])
    time.sleep(3)
    flags = "--reload", farm.reload_command, "--timeout", "20s"
    while farm.run("retire", "--host", ",".join(map(str, dead)), *flags):
        named = re.search(r"turbine (\d+) must move.*retire that turbine", farm.output)
        if not named:
            return False, "it fails, and gives no false advice"
        if farm.run("retire", "--turbine", named[1], *flags):
            return True, "neither the dead hosts nor the turbine that it names can be retired"
    return False, "the dead hosts are retired"


main(case, turbines=5, hosts=5)
