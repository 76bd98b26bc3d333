"""A sound PLC answers in 22 ms. A demand takes five requests, well within the 200 ms that
turbine-map.md#modbus-tcp allows, and a poll takes eight. `check` passes the map. The PLC's watchdog
of 200 ms must not trip while the status shows a running turbine. With --control the outputs lie
beside the heartbeat, so a demand takes one request."""

import time
from itertools import pairwise

from _rig import CONTROL, Plc, judge, rig_of


def signal(kind, name, address):
    keys = 'unit = "bar"\nmin = 0\nmax = 100\ntype = "int16"'
    return f'[[{kind}]]\nname = "{name}"\naddress = {address}\n{keys}\n'


def case():
    plc = Plc(delay_ms=22)
    patient = "stale_after_ms = 600\n"
    more = [signal("input", f"in{n}", 300 + 10 * n) + patient for n in range(6)]
    more += [signal("output", f"out{n}", 104 + n if CONTROL else 200 + 10 * n) for n in range(4)]
    names = ["flow", "rotor_speed", "pitch", "torque", "power", "leak"]
    with rig_of([plc], [plc.map(more="".join(more), **dict.fromkeys(names, patient))]) as rig:
        checked = rig.check(0)
        print(checked.stdout, checked.stderr)
        rig.commission()
        rig.need("a released brake", lambda: not plc.now()["brake"])
        began = time.monotonic()
        time.sleep(15)
        trace = plc.ask("trace", began)
        trips = sum(b["alone"] and not a["alone"] for a, b in pairwise(trace))
        shown = f"the state is {rig.status()['state']}, and the stop {rig.stop_of()}"
        return trips > 5, f"the PLC's watchdog tripped {trips} times in 15 s; {shown}"


judge(case)
