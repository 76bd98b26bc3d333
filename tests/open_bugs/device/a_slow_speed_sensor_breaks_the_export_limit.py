"""SPAR-1: a sound turbine's speed is measured every 300 ms, as its map says. It must keep to the
export limit (X1, R4). In the control the speed is measured every 20 ms."""

import time

from _rig import CONTROL, NotSetUp, Plc, judge, rig_of

LIMIT_KW, UPDATE_MS = 300, 20 if CONTROL else 300
SETTLING_S, WATCHED_S, WINDOW = 32, 20, 1000  # the PLC scans 1,000 times in 10 s


def case():
    plc = Plc(update_ms={"rotor_speed": UPDATE_MS})
    with rig_of([plc], [plc.map(rotor_speed=f"update_ms = {UPDATE_MS}")]) as rig:
        rig.commission()
        words = ["export-limit", f"{LIMIT_KW}kW", "--ramp", "60MW/min"]
        rig.need("the export limit", lambda: rig.ask(*words)[0] == 0)
        time.sleep(SETTLING_S + WATCHED_S)
        power = [row["power"] for row in plc.ask("trace", time.monotonic() - WATCHED_S)]
        if (state := rig.status().get("state")) != "generating" or len(power) < WINDOW:
            raise NotSetUp(f"it is {state}; stop: {rig.stop_of()}")
        mean = max(sum(power[at : at + WINDOW]) for at in range(len(power) - WINDOW)) / WINDOW
        return mean > 1.005 * LIMIT_KW, (
            f"under an export limit of {LIMIT_KW} kW the 10 s mean reached {mean:.0f} kW, "
            f"and the power swung from {min(power):.0f} to {max(power):.0f} kW"
        )


judge(case)
