"""The idle spare is drained and stopped, and host 0 is drained. The spare is started in the course
of the work on it. It is still drained, so it must not be given host 0's replicas.

The control drains host 0 in place."""

import time

from _site import main


def case(farm, control):
    farm.start()
    farm.await_whole()
    farm.must("drain", 3)
    farm.terminate(("host", 3))
    time.sleep(5)
    farm.must("drain", 0, *(["--in-place"] if control else []))
    farm.launch(("host", 3))
    time.sleep(8)
    held = farm.get("hosts")["hosts"][3]["replicas"]
    return held > 0, f"the drained spare runs {held} replicas"


main(case, turbines=3, hosts=3, spares=1)
