"""The idle spare is drained 0.15 s after host 0, whose replicas are then on their way to it. Each
host whose drain exits with 0 is stopped. Then host 1 dies, which by G15 stops no turbine.

The control drains the spare once host 0's drain has ended."""

import time
from concurrent.futures import ThreadPoolExecutor

from _site import main


def case(farm, control):
    farm.start()
    farm.await_whole()
    time.sleep(3)
    with ThreadPoolExecutor() as pool:
        evacuation = pool.submit(farm.must, "drain", 0)
        time.sleep(0.15)
        if control:
            evacuation.result()
        status = farm.run("drain", 3)
        evacuation.result()
    farm.terminate(("host", 0), *([("host", 3)] if status == 0 else []))
    time.sleep(2)
    farm.kill(("host", 1))
    time.sleep(3)
    stopped = [number for number, row in farm.rows().items() if row["whole_replicas"] < 2]
    return bool(stopped), f"the spare's drain exited with {status}, and then: {farm.brief()}"


main(case, turbines=3, hosts=3, spares=1)
