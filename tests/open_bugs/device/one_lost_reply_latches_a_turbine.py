"""The example map, with every default, and a PLC that answers in 15 ms. One reply is lost, once
every two seconds, ten times. turbine-interface.md#in-service: when "a reply is slow, refused or
lost", the turbine goes on. With --control none is lost."""

import sys
import time

from _rig import CONTROL, Plc, judge, rig_of

DELAY_MS = next((int(word) for word in sys.argv[1:] if word.isdigit()), 15)


def case():
    plc = Plc(delay_ms=DELAY_MS)
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("a start", lambda: plc.now()["pitch"] < 80)
        for count in range(1, 11):
            plc.set(lose=0 if CONTROL else 1)
            time.sleep(2.007)
            if stop := rig.stop_of():
                return True, f"single lost reply number {count} latched {stop}"
        return False, f"the turbine went on: {rig.status()['state']}"


judge(case)
