"""Host 0 is drained to the spare, which then dies. The engineer repeats the drain just before
stopping the host, and is told that "a spare runs its replicas". Nothing runs them.

In the control the spare stays up."""
import time

from _site import main


def case(farm, control):
    farm.start()
    farm.await_whole()
    farm.must("drain", 0)
    if not control:
        farm.kill(("host", 3))
    time.sleep(5)
    claims = farm.run("drain", 0) == 0 and "a spare runs its replicas" in farm.output
    if claims and all(row["whole_replicas"] == 2 for row in farm.rows().values()):
        return True, "the drain says that a spare runs the replicas, five seconds after that died"
    return False, "the drain's answer is true"


main(case, turbines=3, hosts=3, spares=1)
