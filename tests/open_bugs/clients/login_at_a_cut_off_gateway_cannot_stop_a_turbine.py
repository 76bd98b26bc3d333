"""Gateway 0 loses the control network, and with it gateway 1, but operators still reach both. An
operator logs in, naming both as docs/security.md shows, and stops a turbine. docs/command-line.md:
"If a gateway fails, a command turns to the next". She tries three times, each with a new login.
With --control it is gateway 1 that is cut off."""
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from _array import PASSWORD, TIDAL, need, raw, run, wait_until
from harness.launcher import GATEWAYS, Site


def case(control):
    cut, sound = (1, 0) if control else (0, 1)
    with tempfile.TemporaryDirectory() as folder:
        site = Site(TIDAL, Path(folder), 2, 3)
        urls = site.access["gateways"]

        def call(path, body=None, gateway=sound):
            status, text = raw(
                urls[gateway],
                site.access["token"],
                "POST" if body else "GET",
                "/api/v1" + path,
                body,
            )
            return json.loads(text) if status in (200, 201) else {}

        def tidal(*words):
            done = subprocess.run(
                [TIDAL, *words],
                input=PASSWORD,
                text=True,
                capture_output=True,
                cwd=folder,
                env=os.environ | {"XDG_STATE_HOME": folder},
            )
            print(
                f"tidal {' '.join(words[:4])}: exit {done.returncode}: "
                f"{(done.stdout + done.stderr).splitlines()[0]}"
            )
            return done.returncode

        try:
            site.start()

            def is_up():
                return (
                    call("/summary").get("commanded") == 2
                    and call("/gateways").get("ledger") == "current"
                )

            need(wait_until(is_up, 40, 0.2), "the site did not start")
            time.sleep(1)
            account = {"name": "olga", "role": "operator", "password": PASSWORD}
            need(call("/accounts", account).get("outcome") == "saved", "no account")
            http_port, address = urls[0].rpartition(":")[2], site.addresses[GATEWAYS[cut]]
            both = ", ".join(site.addresses[one] for one in GATEWAYS)
            rules = [
                f"ip daddr {address} meta l4proto udp drop",
                f"ip saddr {address} meta l4proto udp drop",
                f"ip daddr {{ {both} }} tcp dport != {http_port} drop",
            ]
            table = (
                "table ip cut {\nchain input {\ntype filter hook input priority 0;\n"
                + "\n".join(rules)
                + "\n}\n}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
            time.sleep(6)
            stale = [call("/summary", gateway=one).get("stale") for one in (cut, sound)]
            need(stale == [2, 0], f"not just one gateway is cut off: {stale}, {urls}")
            for _ in range(3):
                tidal("login", "olga", "--gateway", urls[0], "--gateway", urls[1])
                if tidal("set", "--turbine", "1", "--stop") == 0:
                    break
            tidal("lock", "--turbine", "0", "--reason", "divers")
            tidal("status")
            time.sleep(0.5)
            running = [row["turbine"] for row in call("/status")["turbines"] if row["run"]]
            return (
                running,
                f"with gateway {sound} sound, turbines that run after her stop and lock: "
                f"{running or 'none'}",
            )
        finally:
            subprocess.run(["nft", "delete", "table", "ip", "cut"], capture_output=True)
            site.kill(*site.services)


run(case)
