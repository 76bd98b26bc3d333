"""Host 0 is undrained while it is still off: "its replicas will return once it runs". Host 1 is
drained to a second spare, and undrained. Host 0's replicas then never return, and a repeated
undrain exits with 0.

The control leaves host 1 alone."""
import time

from _site import main


def case(farm, control):
    farm.start()
    farm.await_whole()
    farm.must("drain", 0)
    farm.terminate(("host", 0))
    time.sleep(2)
    farm.must("undrain", 0)
    if not control and farm.run("drain", 1) == 0:
        farm.must("undrain", 1)
    farm.launch(("host", 0))
    farm.must("wait", 0)
    time.sleep(5)
    status = farm.run("undrain", 0)
    farm.run("hosts")
    if farm.get("hosts")["hosts"][0]["replicas"] == 0:
        return (
            True,
            f"host 0 runs and is undrained (exit {status}), but its replicas stay on the spare",
        )
    return False, "host 0 has its replicas back"


main(case, turbines=3, hosts=3, spares=2)
