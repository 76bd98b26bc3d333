"""A program's token, made with the site token, locks a turbine under format 10. After the planned
stop of CHANGELOG.md it must still be able to remove its own lock. In the control the site was on
format 11.

Needs: earlier releases.
"""
from _site import CONTROL, earlier, main, need, site


def case():
    with site(earlier("TIDAL_793F886A" if CONTROL else "TIDAL_E275F5E0")) as it:
        it.start()
        it.await_service()
        token = it.http(0, "/tokens", {"name": "permits", "role": "operator"})[1]["token"]
        lock = {"turbines": [1], "reason": "divers"}
        need(it.http(0, "/lock", lock, token=token)[0] == 200, "the lock")
        it.must("set", "--all", "--stop")
        it.stop()
        it.init_with_this_release()
        it.start()
        it.await_service()
        unlock = {"turbines": [1], "known_stops": [it.get(0, "/cycles")["known_stops"][1]]}
        status, answer = it.http(0, "/unlock", unlock, token=token)
        return status != 200, f"the token's own unlock got {status} {answer.get('detail', '')}"


main(case)
