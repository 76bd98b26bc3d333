"""The pitch reading of a generating turbine freezes at 12 degrees, and the tide then falls to 1.6
m/s, where the blades belong at 0. That of a second turbine is frozen at 90 as it is started. A bad
sensor must stop its turbine, under its name (docs/promises.md, docs/signals.md).

--control: no reading freezes, and both turbines must generate.
"""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    running, starting = plcs = Plc(flow=2.65, turbulence=0.01), Plc()
    with rig_of(plcs, [plc.map() for plc in plcs]) as rig:
        fault = {} if CONTROL else {"pitch": "frozen"}
        starting.set(reads=fault)
        rig.commission()
        rig.need("full power", lambda: running.now()["power"] > 490, 60)
        time.sleep(2)
        running.set(reads=fault, flow=1.6, flow_rate=0.05)
        time.sleep(40)
        seen, wrong = [], 0
        for turbine, plc in enumerate(plcs):
            status, rotor = rig.status(turbine), plc.now()
            pitch = next(each for each in status["inputs"] if each["name"] == "pitch")
            reason = (status.get("stop") or {}).get("reason", "")
            wrong += rotor["power"] < 200 if CONTROL else "pitch" not in reason
            seen.append(
                f"turbine {turbine} is {status['state']} at {rotor['power']:.0f} kW, stop "
                f"{status.get('stop')}, "
                f"pitch {pitch['value']} {pitch['quality']}, demand {rotor['goal']}"
            )
        print("alarms:", rig.ask("alarms")[1])
        return wrong, "after 40 s " + "; ".join(seen)


judge(case)
