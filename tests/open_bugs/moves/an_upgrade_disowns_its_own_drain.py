"""The plant and gateway 0 lose power while `tidal upgrade` drains its first host. The gateway is
back first. The upgrade fails, and says to run it again. That repeat must go on, since the drain is
its own.

The control has no power cut."""

import threading
import time

from _site import PLANT, TIDAL, SetupError, launcher, main, wait_until
from _steps import await_current


def case(farm, control):
    newer = launcher.copy_as_another_build(TIDAL, farm.folder / "newer")

    def restart(machine):
        farm.terminate(machine)
        farm.launch(machine, newer)
        return 0

    def upgrade():
        with farm.upgrade(newer, restart) as (process, lines):
            last = list(lines)[-1].strip()
        farm.say(f"tidal upgrade -> {process.returncode}: {last}")
        return process.returncode, last

    def cut_power_in_the_drain():
        if wait_until(lambda: farm.get("hosts")["hosts"][0]["drained"], 20):
            farm.kill(PLANT, farm.gateways[0])
            farm.launch(farm.gateways[0])

    farm.start()
    farm.await_whole()
    await_current(farm)
    if not control:
        fault = threading.Thread(target=cut_power_in_the_drain)
        fault.start()
        status, _ = upgrade()
        fault.join()
        if status != 1:
            raise SetupError("the first run did not fail")
        farm.launch(PLANT)
        farm.await_whole()
        time.sleep(2)
    status, last = upgrade()
    if status != 0 and "not by an upgrade" not in last:
        raise SetupError(f"the upgrade failed for another reason: {last}")
    return status != 0, f"with every machine up, the upgrade ends with: {last}"


main(case, turbines=2, spares=1)
