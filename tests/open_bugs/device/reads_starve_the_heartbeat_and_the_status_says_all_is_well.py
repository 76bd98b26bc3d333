"""A PLC answers in 5 ms. Its map has 50 temperatures at addresses that are not neighbours, and
every input has `stale_after_ms = 1000`, so `tidal-turbine check` finds no problem. The PLC must
then get a heartbeat within its 200 ms, or else the operator must be told.

--control: the temperatures are at neighbouring addresses.
"""

import time

from _rig import CONTROL, Plc, judge, rig_of

STRIDE = 1 if CONTROL else 10


def case():
    plc = Plc(delay_ms=5)
    more = "".join(
        f'\n[[input]]\nname = "temperature_{number}"\nunit = "degC"\nmin = -5\nmax = 120\ntable = '
        '"input"\n'
        f'address = {300 + STRIDE * number}\ntype = "int16"\nscale = 0.1\n'
        for number in range(50)
    )
    text = plc.map(more=more)
    for kind in "[[input]]\n", "[[fault]]\n":
        text = text.replace(kind, kind + "stale_after_ms = 1000\n")
    with rig_of([plc], [text]) as rig:
        if (checked := rig.check(0)).returncode == 1 and not CONTROL:
            return False, "the check refuses the device: " + checked.stdout.splitlines()[-2]
        rig.commission()
        time.sleep(3)
        began = time.monotonic()
        time.sleep(30)
        beats = [row["t"] for row in plc.ask("writes", began) if len(row["values"]) == 4]
        gaps = [later - earlier for earlier, later in zip(beats, beats[1:])]
        late = sum(gap > 0.2 for gap in gaps)
        status = rig.status()
        alarms = [each["kind"] for each in rig.ask("alarms")[1]["alarms"] if each.get("active")]
        return late > 10 and not status.get("stop"), (
            f"the check passed; in 30 s the PLC got {len(beats)} demands, {late} of them after its "
            "200 ms watchdog had "
            f"tripped, and makes {plc.now()['power']:.0f} kW; the status says "
            f"{status['condition']}, "
            f"{status['missed_cycles']} missed cycles, stop {status.get('stop')}, active alarms "
            f"{alarms}"
        )


judge(case)
