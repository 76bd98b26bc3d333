"""While `tidal retire --turbine` waits for the rotor to rest, an engineer raises spare_after_s:
edit, `tidal init`, reload, each with exit 0. The edit must last, or be refused. The control
edits beforehand."""

import subprocess
import threading
import time

from _site import SetupError, main


def case(farm, control):
    farm.start()
    farm.await_whole()
    time.sleep(10)
    retire = threading.Thread(
        target=farm.run, args=("retire", "--turbine", 1, "--reload", farm.reload_command)
    )
    if not control:
        retire.start()
        time.sleep(1)
    try:
        farm.edit_config("spare_after_s = 20", "spare_after_s = 300")
    except subprocess.CalledProcessError:
        retire.join()
        return False, "`tidal init` refused"
    if farm.reload_all():
        raise SetupError("a reload failed")
    if control:
        retire.start()
    retire.join()
    if "done" not in farm.output and "= 300" not in (farm.site / "array.toml").read_text():
        raise SetupError("not retired")
    kept = [
        "spare_after_s = 300" in (folder / "array.toml").read_text()
        for folder in [farm.site, *map(farm.home, farm.addresses)]
    ]
    return not all(kept), f"{sum(kept)} of {len(kept)} copies of the config have the edit"


main(case, turbines=3)
