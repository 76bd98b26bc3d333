"""docs/security.md: a token "cannot make tokens", so that revoking it ends whatever held it. It is
refused a new token, and refused a change of its owner's password at /session/password. So whoever
has only the token must not end up with another of that owner's tokens that outlives its revocation.
With --control the token has the role operator."""
from _array import farm, need, run

CHOSEN = "a password that ada never saw"


def case(control):
    with farm(turbines=1) as it:
        session = it.log_in("ada", "engineer")
        status, made = it.call(
            "/tokens", {"name": "script"} | ({"role": "operator"} if control else {}), token=session
        )
        need(status == 201, "no token")
        token = made["token"]
        print("POST /tokens:", it.call("/tokens", {"name": "more"}, token=token)[0])
        change = {"password": "unknown to it", "new_password": CHOSEN}
        print("POST /session/password:", it.call("/session/password", change, token=token)[0])
        print(
            "PATCH /accounts/ada:",
            it.call("/accounts/ada", {"password": CHOSEN}, "PATCH", token=token)[0],
        )
        login = it.call("/session", {"name": "ada", "password": CHOSEN}, token=token)[1].get(
            "token", token
        )
        second = it.call("/tokens", {"name": "more", "days": 3650}, token=login)[1].get(
            "token", token
        )
        need(it.call("/tokens/" + made["id"], method="DELETE")[0] == 200, "the revocation failed")
        status, who = it.call("/session", token=second)
        return (
            status == 200,
            f"after its revocation, the token's holder gets {status}: {who.get('name')}, "
            f"{who.get('role')}",
        )


run(case)
