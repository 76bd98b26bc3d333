"""Host 0 is undrained while it is off. Host 1 is then drained to a second spare, and undrained. Its
replicas must return, but most stay on the spare.

In the control host 0 is not switched off."""
import time

from _site import main


def case(farm, control):
    farm.start()
    farm.await_whole()
    farm.must("drain", 0)
    if not control:
        farm.terminate(("host", 0))
    time.sleep(2)
    farm.must("undrain", 0)
    farm.must("drain", 1)
    status = farm.run("undrain", 1)
    back = farm.get("hosts")["hosts"][1]["replicas"]
    return back < 3, f"the undrain exited with {status}, and host 1 has {back} of its 3 replicas"


main(case, turbines=3, hosts=3, spares=2)
