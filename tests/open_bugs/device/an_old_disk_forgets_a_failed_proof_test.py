"""PROOF-2. A turbine passes its proof test, and later fails one because both speeds now come from
one sensor. Its plant then gets a disk from between the two. The control keeps its disk."""

import shutil
import time

from _rig import CONTROL, PLANT, NotSetUp, Plc, judge, rig_of, wait_until
from harness.proof_test import follow_proof_test


def case():
    plc = Plc(flow=1.5)

    def unplug_the_only_sensor(step):
        plc.set(reads={"rotor_speed": 0, "second_speed": 0})

    with rig_of([plc], [plc.map()]) as rig:
        data, old = rig.home(PLANT) / "data", rig.folder / "old"
        rig.commission()
        rig.terminate(PLANT)
        shutil.copytree(data, old)
        rig.launch(PLANT)
        time.sleep(3)
        rig.need("its replicas", lambda: rig.status().get("whole_replicas") == 3)
        output = follow_proof_test(rig, 0, unplug_the_only_sensor)[1]
        if "stopped following" not in output:
            raise NotSetUp(output)
        plc.set(reads={})

        rig.terminate(PLANT)
        if not CONTROL:
            shutil.rmtree(data)
            shutil.copytree(old, data)
        rig.launch(PLANT)
        time.sleep(5)
        rig.need("a stop", rig.stop_of)
        stop = rig.stop_of()
        rig.need("a restart", lambda: rig.ask("restart", "--turbine", 0)[0] == 0)
        runs = wait_until(lambda: rig.status().get("power_w", 0) > 10_000, 30, 0.1)
        return runs, f"after {stop} and a restart, it {'generates' if runs else 'stays stopped'}"


judge(case)
