"""The PLC is out of reach for a second, so the turbine latches `bad_sensor`. While it waits for its
restart, the PLC reports the fault `leak`, and holds it. signals.md#when: "The alarm names the
signal." The leak must show in an alarm, or at least in the status. With --control the PLC is
never out of reach."""

import time

from _rig import CONTROL, Plc, judge, rig_of


def case():
    plc = Plc()
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("a start", lambda: plc.now()["pitch"] < 80)
        plc.set(mute=not CONTROL)
        time.sleep(1)
        plc.set(mute=False)
        time.sleep(4)
        plc.set(faults=8)
        time.sleep(12)
        shown = {
            "alarms": rig.ask("alarms", "--show", "all"),
            "status": rig.status(),
            "stops": rig.ask("stops"),
            "history": rig.ask("history", "--turbine", 0),
        }
        where = [name for name, answer in shown.items() if "leak" in str(answer)]
        return (
            not where,
            (
                f"after 12 s the leak shows in {where or 'none of ' + str(list(shown))}; the stop"
                f" is {rig.stop_of()}"
            ),
        )


judge(case)
