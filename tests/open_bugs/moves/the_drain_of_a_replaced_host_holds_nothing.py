"""A spare stands in for host 0, which is up again. `tidal drain 0` exits with 0, but records
nothing. So `tidal hand-back` fills the host again, and host 1 may be drained beside it. Stopping
the two drained hosts stops every turbine.

The control hands back before the first drain."""
import time

from _site import SetupError, main


def case(farm, control):
    farm.start()
    farm.await_whole()
    farm.kill(("host", 0))
    time.sleep(2)
    farm.await_whole()
    farm.launch(("host", 0))
    farm.must("wait", 0)
    if control:
        farm.must("hand-back")
    farm.must("drain", 0)
    farm.run("hand-back")
    drained = [1, 0] if farm.run("drain", 1, "--in-place") == 0 else [0]
    if any(row["state"] == "safe_stop" for row in farm.rows().values()):
        raise SetupError("a turbine stopped too early")
    for host in drained:
        farm.terminate(("host", host))
    time.sleep(3)
    stopped = [n for n, row in farm.rows().items() if row["state"] == "safe_stop"]
    if stopped:
        return (
            True,
            f"hosts {drained} were drained with exit 0, and stopping them stopped turbines "
            f"{stopped}",
        )
    return False, f"hosts {drained} were drained and stopped, and no turbine stopped"


main(case, turbines=3, hosts=3, spares=1, edits=[("spare_after_s = 20", "spare_after_s = 1")])
