"""Gateway 1 starts while two hosts are stalled, sees the latched stops, and goes down again. The
hosts return, and an operator restarts the turbines. Later the site is stopped in order, and started
with every disk. No gateway may object.

With --plant-only just the plant is restarted before the gateway returns. In the control, the
gateway stays up until the hosts are back."""

import sys
import time

from _site import PLANT, SetupError, launcher, main, wait_until
from _steps import await_current


def case(farm, control):
    def all_are(*states, gateway=0):
        rows = farm.rows(gateway).values()
        return rows and all(row["state"] in states for row in rows)

    away = farm.gateways[1]
    farm.start()
    farm.await_whole()
    await_current(farm)
    farm.terminate(away)
    with launcher.paused(farm.processes_of(*farm.hosts[:2])):
        time.sleep(0.7)
        farm.launch(away)
        if not wait_until(lambda: all_are("safe_stop", gateway=1), 5, 0.05):
            raise SetupError("gateway 1 saw no stop")
        time.sleep(0.3)
        if not control:
            farm.terminate(away)
    farm.await_whole()
    time.sleep(1)
    if control:
        farm.terminate(away)
    farm.must("restart", "--all")
    if not wait_until(lambda: all_are("starting", "generating"), 5, 0.2):
        raise SetupError(f"the turbines do not run: {farm.brief()}")

    if "--plant-only" in sys.argv:
        farm.terminate(PLANT)
        farm.launch(PLANT)
        time.sleep(3)
        farm.launch(away)
    else:
        farm.stop()
        farm.start()
    await_current(farm)
    time.sleep(5)
    rows = farm.rows().values()
    shown = [(row["state"], row.get("objecting_gateways", [])) for row in rows]
    is_stopped = any(row.get("objecting_gateways") or row.get("run") is False for row in rows)
    if not is_stopped and not all_are("starting", "generating"):
        raise SetupError(f"the turbines have stopped for another reason: {shown}")
    return is_stopped, f"with every disk kept, the states and objecting gateways are {shown}"


main(case, turbines=2)
