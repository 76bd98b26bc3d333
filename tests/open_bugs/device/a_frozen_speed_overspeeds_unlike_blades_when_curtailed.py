"""A turbine has exact sensors in a steady 2.7 m/s. Its blades need 19 degrees of pitch at full
power, where the reference rotor's need 12. Its speed reading freezes, and an operator then limits
it to 0 kW. It must stop before the rotor passes the trip speed of 1.505 rad/s.

--control: it has the reference rotor's blades.
"""

import subprocess
import sys
import threading
import time
from pathlib import Path

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of

REFERENCE_DRAG = "0.06 * pitch + 0.003 * pitch * pitch"
DRAG = REFERENCE_DRAG if CONTROL else "0.03 * pitch + 0.00075 * pitch * pitch"


class OtherBlades(Plc):
    def __init__(self):
        source = Path(sys.modules["_rig"].__file__).with_name("_plc.py").read_text()
        if REFERENCE_DRAG not in source:
            raise NotSetUp("the mock's rotor has changed")
        knobs = '{"flow": 2.7, "turbulence": 0}'
        program = [sys.executable, "-c", source.replace(REFERENCE_DRAG, DRAG), knobs]
        self.process = subprocess.Popen(
            program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.port = int(self.process.stdout.readline())
        self._turn = threading.Lock()


def case():
    plc = OtherBlades()
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need(
            "15 s of full power",
            lambda: min(row["power"] for row in plc.ask("trace", time.monotonic() - 15)) > 490,
            90,
        )
        began = plc.set(reads={"rotor_speed": "frozen"})
        rig.need("the limit", lambda: rig.ask("set", "--turbine", 0, "--power", "0kW")[0] == 0)
        time.sleep(12)
        fastest = max(row["rotor_speed"] for row in plc.ask("trace", began))
        return fastest > 1.505, (
            f"the rotor reached {fastest:.3f} rad/s, and the turbine is {rig.status()['state']}"
        )


judge(case)
