"""A site has two spares. The first has lost its link to the plant, which nothing shows while it is
idle. A host dies. Its units choose that spare for ever, though it can never catch up, and the sound
spare never takes over. The loss of the next host then stops every turbine.

With `--drain` the host is drained instead. In the control it is the second spare that is cut
off."""
import sys
import time

from _site import PLANT, SetupError, cut, main, wait_until


def case(farm, control):
    farm.start()
    farm.await_whole()
    spare, plant = farm.addresses["host", 4 if control else 3], farm.addresses[PLANT]
    cut((spare, plant), (plant, spare))
    try:
        time.sleep(2)
        if "--drain" in sys.argv:
            farm.must("drain", 0)
        farm.kill(("host", 0))
        time.sleep(2)
        is_replaced = wait_until(farm.is_whole, 40, 0.2)
        farm.run("hosts")
        farm.run("alarms")
        if any(row["state"] == "safe_stop" for row in farm.rows().values()):
            raise SetupError("a turbine stopped too early")
        if is_replaced:
            return False, "the sound spare has taken over"
        farm.kill(("host", 1))
        time.sleep(2)
        stopped = [n for n, row in farm.rows().items() if row["state"] == "safe_stop"]
        return (
            True,
            "no takeover in 20 times spare_after_s beside a sound spare; the next loss stopped "
            f"{stopped}",
        )
    finally:
        cut()


main(case, turbines=3, hosts=3, spares=2, edits=[("spare_after_s = 20", "spare_after_s = 2")])
