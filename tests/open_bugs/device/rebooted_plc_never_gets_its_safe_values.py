"""A bilge pump is an output with `safe = 100`. A leak stops the turbine, and the pump has 100. The
nacelle's power is then cycled: the plant's service stops in order, the PLC's output registers
are cleared, and both return, with the leak still reported. signals.md#use: an output has its
`safe` value "in every stop". With --wire, the speed reads out of range in place of the leak, and
only the PLC reboots. With --control the problem has gone when they are back."""

import sys
import time

from _rig import CONTROL, PLANT, Plc, judge, rig_of

PUMP = (
    '[[output]]\nname = "pump"\nunit = "%"\nmin = 0\nmax = 100\nsafe = 100\naddress = 104\ntype ='
    ' "uint16"\n'
)
WIRE = "--wire" in sys.argv


def case():
    plc = Plc()
    with rig_of([plc], [plc.map(more=PUMP)]) as rig:
        rig.commission()
        rig.need("a start", lambda: plc.now()["pitch"] < 80)
        plc.set(**{"reads": {"rotor_speed": -32}} if WIRE else {"faults": 8})
        rig.need(
            "the stop",
            lambda: rig.stop_of() and plc.now()["pitch"] > 89 and plc.ask("holding", 104) == 100,
        )
        if not WIRE:
            rig.terminate(PLANT)
        plc.set(mute=True)
        time.sleep(2)
        for address in range(100, 105):
            plc.ask("put", ["holding", address, 0])
        back = plc.set(mute=False, **{"faults": 0, "reads": {}} if CONTROL else {})
        if not WIRE:
            rig.launch(PLANT)
        time.sleep(12)
        pump, pitch = plc.ask("holding", 104), plc.ask("holding", 100)
        return (
            pump != 100,
            (
                f"12 s later pump = {pump}, pitch_demand = {pitch / 100};"
                f" {len(plc.ask('writes', back))} writes; {rig.stop_of()}"
            ),
        )


judge(case)
