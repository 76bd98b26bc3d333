"""Gateway 1's clock battery is dead, so each of its boots begins at the same old date. A token for
30 days is made at gateway 0, whose clock is always right. Later the gateways are restarted one at a
time, and gateway 1's clock is then set while both run. The token must work throughout (C2).

In the control gateway 1's clock keeps running while it is down."""
import time

from _clocks import DAY_S, HOUR_S, ClockedSite
from _site import CONTROL, G0, G1, main, need, site


def case():
    with site(kind=ClockedSite) as it:
        it.set_clock(G1, -400 * DAY_S)
        it.start()
        it.await_service()
        wish = {"name": "scada", "role": "operator", "days": 30}
        status, made = it.http(0, "/tokens", wish)
        need(status == 201 and made["outcome"] == "saved", f"no token: {status} {made}")

        def answers():
            time.sleep(3)
            return [it.http(number, "/status", token=made["token"])[0] for number in (0, 1)]

        need(answers() == [200, 200], "the token does not work at first")
        it.terminate(G1)
        it.set_clock(G1, -400 * DAY_S - (0 if CONTROL else HOUR_S))
        it.launch(G1)
        it.await_service()
        it.restart(G0)
        after_restarts = answers()
        stop = {"turbines": [0], "run": False}
        stopped = it.http(0, "/setpoints", stop, token=made["token"])[0]
        it.set_clock(G1, 0)
        at_last = answers()
        return after_restarts + at_last != [200] * 4, (
            f"after the restarts the gateways answer {after_restarts}, and a stop gets {stopped}; "
            f"with both clocks right they answer {at_last}"
        )


main(case)
