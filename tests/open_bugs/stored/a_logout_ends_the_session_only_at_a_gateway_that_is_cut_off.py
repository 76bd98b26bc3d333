"""An operator is logged in at both gateways. Gateway 0 loses the control network, while the command
line still reaches both. `tidal logout` is to end the session "at every gateway", so after exit 0
it must start no turbine. In the control it is gateway 1 that is cut off."""

import json
import os
import subprocess
import time

from _site import CONTROL, G0, G1, PASSWORD, TIDAL, main, need, site


def cut_off(it, gateway):
    """Loopback gives the gateways' calls one source, so their link is cut by its ports."""
    own = it.addresses[gateway]
    rules = [f"ip {end} {own} meta l4proto udp drop" for end in ("saddr", "daddr")]
    rules += [f"ip daddr {it.addresses[each]} tcp dport != 8080 drop" for each in (G0, G1)]
    chain = "type filter hook input priority 0; " + "; ".join(rules)
    script = "table ip cuts { chain arriving { " + chain + "; }\n}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def case():
    with site() as it:
        state = it.folder / "state"

        def tidal(*words):
            return subprocess.run(
                [TIDAL, *words],
                input=PASSWORD + "\n",
                text=True,
                capture_output=True,
                env=os.environ | {"XDG_STATE_HOME": str(state), "XDG_CONFIG_HOME": str(state)},
            )

        it.start()
        it.await_service()
        it.must("account", "add", "ada", "--role", "operator", stdin=PASSWORD + "\n")
        it.must("set", "--turbine", 0, "--stop")
        need(tidal("login", "ada", "--dir", it.site).returncode == 0, "no login")
        token = json.loads(next(state.rglob("*.json")).read_text())["token"]
        cut, sound = (G1, G0) if CONTROL else (G0, G1)
        cut_off(it, cut)
        try:
            time.sleep(3)
            logout = tidal("logout")
            time.sleep(3)
            run = {"turbines": [0], "run": True}
            status = it.http(sound[1], "/setpoints", run, token=token)[0]
        finally:
            subprocess.run(["nft", "delete", "table", "ip", "cuts"])
        return logout.returncode == 0 and status == 200, (
            f"the logout exited with {logout.returncode} ({logout.stdout.strip()}), and the "
            f"session's order to run then got {status} at the sound gateway"
        )


main(case)
