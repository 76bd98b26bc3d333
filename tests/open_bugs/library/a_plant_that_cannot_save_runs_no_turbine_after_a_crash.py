"""A plant's disk takes no more writes, and then its process crashes. Its turbine must run again
(P12, R7). In the control the disk works."""

import signal
import subprocess
import time

from _site import CONTROL, farm, launcher, main


def case():
    with farm(1) as site:
        site.start()
        site.await_all(lambda it: it.get("state") == "generating", "generating", 60)
        folder = site.home(launcher.PLANT) / "data"
        files = [] if CONTROL else [each for each in folder.rglob("*") if each.name == "store"]
        for file in files:
            subprocess.run(["mount", "--bind", "-o", "ro", file, file], check=True)
        launcher.send_signal(site.processes_of(launcher.PLANT)[1:], signal.SIGKILL)
        time.sleep(15)
        [row] = site.turbines_now()
        for file in files:
            subprocess.run(["umount", "--lazy", file], check=True)
        return row["state"] != "generating", f"15 s after the crash it is {row['state']}"


main(case)
