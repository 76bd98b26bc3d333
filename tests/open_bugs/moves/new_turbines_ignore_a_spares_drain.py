"""An idle spare is drained, and the site grows. `tidal hosts` still calls the spare drained, but
the new units lack the drain, and move there.

The control grows first, and drains then."""
from _site import main, wait_until

SPARE = 3


def case(farm, control):
    def on_spare():
        return farm.get("hosts")["hosts"][SPARE]["replicas"]

    farm.start()
    farm.await_whole()
    steps = [("drain", SPARE), ("grow", "--turbines", 4, "--reload", farm.reload_command)]
    for step in reversed(steps) if control else steps:
        farm.must(*step)
    farm.await_whole()
    farm.must("hosts")
    line = " ".join(next(each for each in farm.output.splitlines() if "spare" in each).split())
    farm.kill(("host", 0))
    moved = wait_until(on_spare, 12, 0.2)
    farm.run("hosts")
    shown = moved and "drained" in line and "partly" not in line
    return bool(shown), f'the spare was shown as "{line}", and then got {on_spare()} replicas'


main(case, turbines=2, hosts=3, spares=1, edits=[("spare_after_s = ", "spare_after_s = 2 #")])
