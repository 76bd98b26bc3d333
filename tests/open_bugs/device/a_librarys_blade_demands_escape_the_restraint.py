"""SPAR-8: a turbine has a pitch demand for each blade, and runs the example library under a limit
of 0 kW. Its speed reading drifts low. The rotor must stay below the trip speed (P13, D5, R3). In
the control it runs the shipped law."""

import shutil
import subprocess
import time

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of

TRIP_RAD_S = 1.505
FIRST_BLADE, COLLECTIVE, SECOND_BLADE = 100, 104, 105  # the PLC's drive follows register 100
BLADE = """
[[output]]
name = "pitch_demand_{}"
unit = "deg"
min = 0
max = 90
address = {}
type = "int16"
scale = 0.01
"""


def install(rig):
    library = rig.folder / "mine.so"
    source = "examples/discon/controller.c"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-lm"], check=True)
    if rig.ask("law", "install", "mine", library, "--input", "examples/discon/settings.txt")[0]:
        raise NotSetUp("the library was not installed")
    for machine in rig.hosts + rig.gateways:
        shutil.copytree(rig.site / "laws", rig.home(machine) / "laws")


def case():
    plc = Plc(flow=2.6)
    text = plc.map().replace(f"address = {FIRST_BLADE}", f"address = {COLLECTIVE}")
    text += BLADE.format(1, FIRST_BLADE) + BLADE.format(2, SECOND_BLADE)
    with rig_of([plc], [text]) as rig:
        install(rig)
        rig.commission()
        if not CONTROL:
            rig.need("the rollout", lambda: rig.ask("law", "rollout", "mine", "--all")[0] == 0)
        rig.need("full power", lambda: plc.now()["power"] > 490)
        time.sleep(5)
        rig.need("the limit", lambda: rig.ask("set", "--all", "--power", "0")[0] == 0)
        time.sleep(8)
        began = time.monotonic()
        for tenth in range(200):  # to 60% of the truth in 20 s
            plc.set(step={"rotor_speed": 0.001 / (1 - tenth / 500), "pitch": 0.01})
            time.sleep(0.1)
        time.sleep(3)
        speed = max(row["rotor_speed"] for row in plc.ask("trace", began))
        blade, collective = (plc.ask("holding", at) / 100 for at in (FIRST_BLADE, COLLECTIVE))
        return speed > TRIP_RAD_S or abs(collective - blade) > 6, (
            f"the rotor reached {speed:.2f} rad/s, and is {rig.status().get('state')}; "
            f"the collective demand is {collective}°, and a blade's {blade}°"
        )


judge(case)
