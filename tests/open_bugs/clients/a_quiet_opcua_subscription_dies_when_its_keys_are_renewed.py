"""A client watches one value that seldom changes, and renews its channel's keys in time. Its
Publish requests wait for longer than the old keys last. The bridge must answer them under the new
keys, so that the client sees a stop. The keys last 20 s here, and not ten minutes, to keep the case
short. With --control the keep-alives are so frequent that no request waits that long."""
import time

from _array import farm, need, run
from _bridge import another_client, bridge


def case(control):
    with farm(turbines=2) as it:
        it.log_in("scada", "viewer")
        with bridge(it.folder, ["--dir", it.array.run], "scada"), another_client(
            it.folder, "scada", key_lifetime_ms=20_000
        ) as scada:
            answer = scada(
                "subscribe",
                "Turbine/1/Run",
                500,
                {"samplingInterval": 250, "queueSize": 1},
                2 if control else 12,
            )
            need(answer == "Good", f"no subscription: {answer}")
            time.sleep(36)
            need(it.call("/setpoints", {"turbines": [1], "run": False})[0] == 200, "no stop")
            time.sleep(5)
            changes = scada("changes")
            need(changes[:1] == [True], "the first value never came")
            return (
                False not in changes,
                f"5 s after a saved stop, the subscriber has had these values of Run: {changes}",
            )


run(case)
