"""A restore stops turbines for a switch of law, while a program keeps setting turbine 0's power
limit. The restore then takes its own stop for a later order, leaves that turbine stopped, and exits
with 0.

In the control nothing else is ordered."""
import threading
import time

from _site import main
from _steps import await_current, install_library, post


def case(farm, control):
    for machine in farm.addresses:
        farm.deploy(machine)
    install_library(farm)
    farm.start()
    farm.await_whole()
    await_current(farm)
    farm.must("law", "rollout", "mine", "--all", "--untested", quiet=True)
    farm.must("backup", farm.folder / "backup")
    farm.must("law", "rollout", "pitch_and_brake", "--all", "--untested", quiet=True)
    farm.must("parameters", "set", "power_ramp_kw_s=123", "--all")
    ended = threading.Event()

    def curtail():
        while not ended.wait(0.02):
            post(farm, "setpoints", {"turbines": [0], "power_limit_w": 500_000})

    if not control:
        threading.Thread(target=curtail, daemon=True).start()
    status = farm.run("restore", farm.folder / "backup", "--setpoints")
    ended.set()
    time.sleep(1)
    stopped = [n for n, row in farm.rows().items() if not row["run"]]
    return status == 0 and bool(stopped), f"the restore exited with {status}; stopped: {stopped}"


main(case, turbines=2)
