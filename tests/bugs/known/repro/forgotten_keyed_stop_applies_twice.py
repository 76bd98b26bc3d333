#!/usr/bin/env python3
"""A request under an Idempotency-Key applies at most once. Here it is a bare stop. Sixteen other keyed
stops follow, another operator starts the turbine, and the first stop is repeated at a gateway that was down
meanwhile, while the first gateway is away. With --control the first gateway stays."""
import signal
import time

from common import CONTROL, Array, main, told, until


def case(folder):
    with Array(folder) as array:
        order = {"key": "once", "run": False}
        first, second = array.gateway(0), array.gateway(1)
        array.signal(second, signal.SIGSTOP)
        saved = array.save(0, **order)
        for number in range(16):
            array.save(0, key=f"other {number}", run=False)
        time.sleep(0.2)
        later = array.save(0, run=True)
        if not CONTROL:
            array.signal(first, signal.SIGSTOP)
        array.signal(second, signal.SIGKILL)
        time.sleep(4)  # the replicas also know every revision of the last few seconds
        until(lambda: array.turbine(0, 1).get("revision"), "the second gateway")
        repeat = array.set(1, **order)
        time.sleep(0.4)
        now = array.turbine(0, 1)
        return now["revision"] != later["revision"], (
            f"saved as revision {saved['revision']}; another operator then saved run; the "
            f"repeat was '{told(repeat)}', leaving run={now['run']}"
        )


main(case)
