"""The plant's data folder is a mount of its own. It is unmounted in service, as when its device
drops out. The plant takes that for a disk that was mounted late, and exits with 2.

In the control the folder is emptied instead, and stays mounted."""
import ctypes
import shutil
import subprocess
import time

from _site import PLANT, SetupError, main

CLONE_NEWNS = 0x20000


def case(farm, control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise SetupError("no mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    data = farm.home(PLANT) / "data"
    data.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "disk", data], check=True)
    try:
        farm.start()
        farm.await_whole()
        time.sleep(2)
        farm.say(farm.brief())
        if control:
            shutil.rmtree(data, ignore_errors=True)
        else:
            subprocess.run(["umount", "--lazy", data], check=True)
        time.sleep(5)
        status = farm.services[PLANT].poll()
        farm.say(farm.log(PLANT)[-400:])
        if status is not None:
            return True, f"the plant lost its disk and exited with {status}: {farm.brief()}"
        return False, f"the plant still runs: {farm.brief()}"
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", data])


main(case, turbines=3)
