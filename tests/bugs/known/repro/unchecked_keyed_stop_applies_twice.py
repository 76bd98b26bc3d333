#!/usr/bin/env python3
"""A request under an Idempotency-Key applies at most once. Here it is a bare stop, first sent to a gateway
that has restarted while the other is away. Another operator starts the turbine, the gateways change
places, and the stop is repeated. With --control the restarted gateway stays."""
import signal
import time

from common import CONTROL, Array, main, told, until


def case(folder):
    with Array(folder) as array:
        order = {"key": "once", "run": False}
        away = array.gateway(0)
        array.signal(away, signal.SIGSTOP)
        array.signal(array.gateway(1), signal.SIGKILL)
        time.sleep(1.5)
        until(lambda: array.turbine(0, 1).get("revision") is not None, "the second gateway")
        saved = array.save(1, **order)
        time.sleep(0.2)
        later = array.save(1, run=True)
        if not CONTROL:
            array.signal(array.gateway(1), signal.SIGSTOP)
        array.signal(away, signal.SIGCONT)
        time.sleep(2)
        repeat = array.set(0, **order)
        time.sleep(0.4)
        now = array.turbine(0, 0)
        return now["revision"] != later["revision"], (
            f"saved as revision {saved['revision']}; another operator then saved run; the "
            f"repeat was '{told(repeat)}', leaving run={now['run']}"
        )


main(case)
