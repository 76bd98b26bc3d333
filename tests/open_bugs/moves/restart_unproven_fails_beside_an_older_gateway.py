"""The power fails in a rolling upgrade, when only gateway 1 still runs 3bddfc9d. Every machine
comes back, so `tidal restart --unproven` must restart the turbines. In the control, gateway 1 has
been upgraded too.

Needs: the release 3bddfc9d in TIDAL_3BDDFC9D.
"""

import os
import time
from pathlib import Path

from _site import PLANT, SetupError, main
from _steps import await_current


def case(farm, control):
    older = Path(os.environ["TIDAL_3BDDFC9D"], "tidal").absolute()
    not_upgraded = [PLANT] if control else [PLANT, farm.gateways[1]]

    def switch_on():
        for machine in farm.addresses:
            farm.deploy(machine)
            farm.launch(machine, older if machine in not_upgraded else None)
        farm.await_whole()
        await_current(farm)
        time.sleep(2)

    switch_on()
    farm.kill(PLANT)
    farm.kill(*farm.services)
    switch_on()
    if any(row.get("stop", {}).get("cause") != "unproven" for row in farm.rows().values()):
        raise SetupError(f"not every turbine is unproven: {farm.rows()}")
    for _ in range(3):
        if farm.run("restart", "--unproven") == 0:
            return False, "the turbines were restarted"
        time.sleep(2)
    return True, f"with both gateways current and in touch: {farm.output.splitlines()[0]}"


main(case, turbines=2)
