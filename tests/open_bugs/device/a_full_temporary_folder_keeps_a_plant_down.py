"""A plant has a turbine on Modbus, and one with the example driver. Its temporary folder fills up,
and `tidal-turbine` crashes. The turbine on Modbus must run again by itself (R7).

--control: the folder has room.

It mounts a tmpfs.
"""

import contextlib
import itertools
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from _rig import CONTROL, PLANT, Plc, judge, rig_of, wait_until


def crash(folder, temporary):
    plc, library = Plc(), folder / "libfiles.so"
    words = ["cc", "-shared", "-fPIC", "-Isrc/turbine/drivers", "examples/driver/files.c"]
    subprocess.run([*words, "-o", library], check=True)
    own = f'[library]\npath = "{library}"\nsettings = "{folder}"\n'
    text = plc.map()  # without its own signals, which the other map lacks
    modbus = text[: text.index('[[input]]\nname = "gearbox_oil"')] + text[text.index("[[output") :]
    with rig_of([plc], [modbus, own]) as rig:
        rig.start(TMPDIR=str(temporary))
        rig.need("the first stop", rig.stop_of)
        rig.need("the first restart", lambda: rig.ask("restart", "--turbine", 0)[0] == 0)
        rig.need("a start", lambda: plc.now()["pitch"] < 80)
        with contextlib.suppress(OSError):
            for number in [] if CONTROL else itertools.count():
                (temporary / str(number)).touch()
        os.kill(*rig.pids([PLANT]), signal.SIGKILL)
        time.sleep(1)
        if wait_until(lambda: plc.now()["power"] > 400, 25, 0.2):
            return False, "the turbine on Modbus runs again"
        last_words = [line for line in rig.log(PLANT).splitlines() if "tidal-turbine:" in line]
        return True, f"the turbine on Modbus is {rig.status()['state']}: {last_words[-1:]}"


def case():
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as temporary:
        words = ["mount", "-t", "tmpfs", "-o", "nr_inodes=5000", "none", temporary]
        subprocess.run(words, check=True)
        try:
            return crash(Path(folder), Path(temporary))
        finally:
            subprocess.run(["umount", "--lazy", temporary], check=True)


judge(case)
