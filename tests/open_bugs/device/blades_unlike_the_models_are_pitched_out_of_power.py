"""A sound turbine has exact sensors in a steady 2.4 m/s, which offers 498 kW. Its blades need 10
degrees of pitch to shed the rest, where the reference rotor's need 6. Under an export limit of
445 kW, the 10 s mean may be at most 2% lower (X2).

--control: it has the reference rotor's blades.
"""

import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of

LIMIT_KW = 445
REFERENCE_DRAG = "0.06 * pitch + 0.003 * pitch * pitch"
DRAG = REFERENCE_DRAG if CONTROL else "0.03 * pitch + 0.00075 * pitch * pitch"


class OtherBlades(Plc):
    def __init__(self):
        source = Path(sys.modules["_rig"].__file__).with_name("_plc.py").read_text()
        if REFERENCE_DRAG not in source:
            raise NotSetUp("the mock's rotor has changed")
        program = [sys.executable, "-c", source.replace(REFERENCE_DRAG, DRAG), '{"turbulence": 0}']
        self.process = subprocess.Popen(
            program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.port = int(self.process.stdout.readline())
        self._turn = threading.Lock()


def case():
    plc = OtherBlades()
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("the limit", lambda: rig.ask("export-limit", f"{LIMIT_KW}kW")[0] == 0)
        time.sleep(46)
        rig.need("a running turbine", lambda: not rig.stop_of(), 0)
        powers = [row["power"] for row in plc.ask("trace", time.monotonic() - 10)]
        mean_kw = statistics.mean(powers)
        return mean_kw < 0.98 * LIMIT_KW, (
            f"under a limit of {LIMIT_KW} kW the 10 s mean is {mean_kw:.0f} kW, "
            f"and the power swings from {min(powers):.0f} to {max(powers):.0f} kW"
        )


judge(case)
