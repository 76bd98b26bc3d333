"""A library is installed, copied to every host and gateway as docs/discon.md says, and rolled out.
The power fails just after the rollout has exited with 0. After `tidal restart --unproven` the
turbines must run that library. In the control the disks are synced before the power fails.

Needs: six loop devices.
"""
import subprocess
from pathlib import Path

from _ext4 import cut_power, site_on_ext4, switch_on, sync
from _site import CONTROL, main, wait_until

EXAMPLE = Path("examples/discon").absolute()


def case():
    with site_on_ext4() as it:
        library = it.folder / "mine.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O2", "-o", library, EXAMPLE / "controller.c", "-lm"],
            check=True,
        )
        it.start()
        it.await_service()
        sync(it)

        it.must("law", "install", "mine", library, "--input", EXAMPLE / "settings.txt")
        for machine in it.hosts + it.gateways:
            subprocess.run(["cp", "-r", it.site / "laws", it.home(machine)], check=True)
        it.must("law", "rollout", "mine", "--all")
        if CONTROL:
            sync(it)
        cut_power(it)

        switch_on(it)
        it.await_service()

        def runs():
            it.run("restart", "--all", "--unproven")
            return all(
                row["condition"] == "commanded" and row.get("law") == "mine" for row in it.rows()
            )

        is_right = wait_until(runs, 15, 1)
        sizes = [file.stat().st_size for file in it.folder.glob("machines/*/laws/mine/library.so")]
        states = [(row["state"], row.get("stop", {}).get("cause")) for row in it.rows()]
        return not is_right, f"the turbines are {states}; library.so has {sizes} bytes"


main(case)
