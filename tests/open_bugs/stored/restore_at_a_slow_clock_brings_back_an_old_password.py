"""After a total loss the new gateways boot with their clocks a day behind. An engineer makes her
account again, with a new password. The clocks are then set, the gateways restarted, and the ledgers
restored. The new password must work, and the old one not. In the control the clocks are right."""
from _clocks import DAY_S, ClockedSite
from _site import CONTROL, main, need, site

OLD, NEW = ({"name": "ada", "password": f"the {which} password of ada"} for which in ("old", "new"))


def case():
    with site(kind=ClockedSite) as it:

        def add(login):
            answer = it.http(0, "/accounts", login | {"role": "engineer"})
            need(answer[1].get("outcome") == "saved", answer)

        it.start()
        it.await_service()
        add(OLD)
        it.must("backup", it.folder / "backup")
        it.stop()

        it.wipe(*it.gateways)
        it.set_clock(it.gateways[0], 0 if CONTROL else -DAY_S)
        it.set_clock(it.gateways[1], 0 if CONTROL else -DAY_S)
        it.start()
        it.await_service()
        add(NEW)
        for gateway in it.gateways:
            it.set_clock(gateway, 0)
        it.restart(*it.gateways)
        it.must("restore", it.folder / "backup", "--ledgers")
        old, new = (it.http(0, "/session", login)[0] for login in (OLD, NEW))
        return (old, new) != (
            401,
            201,
        ), f"after the restore the old password gets {old}, and the new {new}"


main(case)
