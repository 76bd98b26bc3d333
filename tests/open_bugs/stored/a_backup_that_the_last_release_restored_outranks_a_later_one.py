"""Two backups, from before and after a loss of the gateways' disks, have an account with different
passwords. After another loss, the last release restores the earlier, and this build the later.
The later password must hold.

The control restores both with this build.
Needs: the release 3bddfc9d, in TIDAL_3BDDFC9D."""
from _site import CONTROL, PASSWORD, TIDAL, earlier, main, need, site


def ada(age):
    return {"name": "ada", "password": PASSWORD + age}


def case():
    old = TIDAL if CONTROL else earlier("TIDAL_3BDDFC9D")
    with site() as it:
        it.start()
        it.await_service()
        for age in "earlier", "later":
            need(it.http(0, "/accounts", ada(age) | {"role": "engineer"})[0] == 201, "no account")
            it.must("backup", it.folder / age)
            it.terminate(*it.gateways)
            it.wipe(*it.gateways)
            for gateway in it.gateways:
                it.launch(gateway)
            it.await_service()
        it.must("restore", it.folder / "earlier", "--ledgers", tidal=old)
        it.run("restore", it.folder / "later", "--ledgers")
        logins = {age: it.http(0, "/session", ada(age))[0] for age in ("earlier", "later")}
        return logins != {"earlier": 401, "later": 201}, f"logins get {logins}"


main(case)
