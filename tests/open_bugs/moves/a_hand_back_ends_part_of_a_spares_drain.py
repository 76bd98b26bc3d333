"""A spare that stands in for host 0 is drained, and hands its replicas back. `tidal hosts` still
calls it drained, but the units that it ran have dropped the drain, and move there again.

The control hands back first, and drains then."""
from _site import SetupError, main, wait_until

SPARE = 5


def case(farm, control):
    def on_spare():
        return farm.get("hosts")["hosts"][SPARE]["replicas"]

    farm.start()
    farm.await_whole()
    own = farm.get("hosts")["hosts"][0]["replicas"]
    farm.kill(("host", 0))
    if not wait_until(lambda: on_spare() == own, 20, 0.2):
        raise SetupError("no takeover")
    farm.launch(("host", 0))
    farm.await_whole()
    farm.must("wait", 0)
    steps = [("drain", SPARE), ("hand-back", "--host", 0)]
    for step in reversed(steps) if control else steps:
        farm.must(*step)
    farm.must("hosts")
    line = " ".join(next(each for each in farm.output.splitlines() if "spare" in each).split())
    farm.kill(("host", 0))
    moved = wait_until(on_spare, 12, 0.2)
    farm.run("hosts")
    shown = moved and "drained" in line and "partly" not in line
    return bool(shown), f'the spare was shown as "{line}", and then got {on_spare()} replicas'


main(case, turbines=5, hosts=5, spares=1, edits=[("spare_after_s = ", "spare_after_s = 2 #")])
