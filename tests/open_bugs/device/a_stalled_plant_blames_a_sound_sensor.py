"""A PLC takes 18 ms for each reply, and the plant stalls a few times. The sensors are sound, so
none may be blamed (R4).

--control: the plant does not stall.

Needs: quiet cores, since a busy machine gives the same symptom.
"""

import time

from _rig import CONTROL, PLANT, Plc, judge, rig_of
from harness.launcher import paused


def case():
    plc = Plc(delay_ms=18)
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("a turning rotor", lambda: plc.now()["rotor_speed"] > 0.2, 60)
        for stall_ms in range(20, 220, 10):
            with paused([] if CONTROL else rig.processes_of(PLANT)[1:]):
                time.sleep(stall_ms / 1000)
            time.sleep(0.6)
            if stop := rig.stop_of():
                break
        return stop.get("cause") == "bad_sensor", f"after stalls of up to {stall_ms} ms: {stop}"


judge(case)
