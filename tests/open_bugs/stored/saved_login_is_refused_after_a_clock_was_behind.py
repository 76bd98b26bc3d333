"""Gateway 0 boots with its wall clock two years behind, as after a flat battery. An operator logs
in there and makes a token, and both are `saved`. The clock is set and the gateway restarted, as the
manual says. Both must work at gateway 1, whose clock was always right, and then at gateway 0."""
from _clocks import DAY_S, ClockedSite
from _site import CONTROL, G0, PASSWORD, main, need, site


def case():
    with site(kind=ClockedSite) as it:
        it.set_clock(G0, 0 if CONTROL else -730 * DAY_S)
        it.start()
        it.await_service()
        login = {"name": "olga", "password": PASSWORD}
        need(it.http(1, "/accounts", login | {"role": "operator"})[0] == 201, "no account")
        session = it.http(0, "/session", login)[1]
        if session.get("outcome") != "saved":
            return False, f"the login was not called saved: {session}"
        token = it.http(0, "/tokens", {"name": "scada"}, token=session["token"])[1]
        need(token.get("outcome") == "saved", token)

        def stops_at(gateway):
            stop = {"turbines": [0], "run": False}
            return [
                it.http(gateway, "/setpoints", stop, token=one["token"])[0]
                for one in (session, token)
            ]

        at_once = stops_at(1)
        it.set_clock(G0, 0)
        it.restart(G0)
        later = stops_at(0)
        return 401 in at_once + later, (
            f"stops with the saved session and token got {at_once} at the sound gateway, and "
            f"{later} at "
            "their own once it was mended"
        )


main(case)
