"""A PLC computes the power from the speed and the torque. Its encoder begins to give half of its
pulses, and the turbine stops as `bad_sensor`. An operator restarts it with the encoder unmended. It
must not start, or must stop again before the rotor passes the trip speed of 1.505 rad/s.

--control: the power has a meter of its own.
"""

import threading
import time

from _rig import CONTROL, Plc, judge, rig_of


def lose_pulses(plc, ended):
    while not ended.wait(0.02):
        reads = {} if CONTROL else {"power": plc.now()["power"] / 2}
        plc.set(step={"rotor_speed": 0.002, "pitch": 0.01}, reads=reads)


def case():
    plc, ended = Plc(flow=2.7), threading.Event()
    encoder = threading.Thread(target=lose_pulses, args=[plc, ended], daemon=True)
    with rig_of([plc], [plc.map()]) as rig:
        rig.commission()
        rig.need("full power", lambda: plc.now()["power"] > 490)
        encoder.start()
        rig.need("the stop", lambda: rig.stop_of().get("cause") == "bad_sensor")
        reason = rig.stop_of().get("reason")
        rig.need("a parked rotor", lambda: plc.now()["pitch"] > 89 and plc.now()["brake"])
        began = time.monotonic()
        rig.ask("restart", "--turbine", 0)
        time.sleep(18)
        ended.set()
        encoder.join()
        fastest = max(row["rotor_speed"] for row in plc.ask("trace", began))
        now = plc.now()
        return fastest > 1.505, (
            f"restarted after `{reason}`, the rotor reached {fastest:.2f} rad/s; after 18 s it "
            f"turns at {now['rotor_speed']:.2f}, gives {now['power']:.0f} kW, and the turbine is "
            f"{rig.status()['state']}"
        )


judge(case)
