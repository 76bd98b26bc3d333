"""Gateway 0's wall clock is a year ahead for one second, in which an operator logs in and makes a
token for a day. Thirty days later, with both clocks right, the gateways are restarted in turn.
Neither the session nor the token may work then. In the control the clock is never wrong."""
import time

from _clocks import DAY_S, ClockedSite
from _site import CONTROL, G0, PASSWORD, main, need, site


def case():
    with site(kind=ClockedSite) as it:
        it.start()
        it.await_service()
        login = {"name": "olga", "password": PASSWORD}
        need(it.http(0, "/accounts", login | {"role": "operator"})[0] == 201, "no account")

        it.set_clock(G0, 0 if CONTROL else 365 * DAY_S)
        session = need(it.http(0, "/session", login)[1].get("token"), "no session")
        token = it.http(0, "/tokens", {"name": "visit", "days": 1}, token=session)[1].get("token")
        need(token, "no token")
        time.sleep(1)
        it.set_clock(G0, 0)
        it.restart(*it.gateways)  # the manual's remedy

        for gateway in it.gateways:
            it.set_clock(gateway, 30 * DAY_S)
        it.restart(*it.gateways)
        stop = {"turbines": [0], "run": False}
        seen = {
            name: [it.http(number, "/setpoints", stop, token=secret)[0] for number in (0, 1)]
            for name, secret in (("12 h session", session), ("1 day token", token))
        }
        statuses = {status for both in seen.values() for status in both}
        need(statuses <= {200, 401}, seen)
        return (
            200 in statuses,
            f"30 days later, with right clocks, a stop at each gateway got {seen}",
        )


main(case)
