#!/usr/bin/env python3
"""The gateways cannot reach each other, and both still serve operators. `tidal upgrade` restarts gateway 0, which then answers 503
to every operator. It must not go on to restart the only gateway that still lets them in. With --control the link works. Needs nft,
and a network namespace of its own."""
import subprocess, sys, time, urllib.error
from site_rig import *


def case():
    site = Site(turbines=3, hosts=3)
    site.start()
    need(wait_until(lambda: site.get("gateways")["ledger"] == "current", 10), "not current")
    token = json.loads(site.cli("token", "add", "scada", "--role", "operator", "--json", quiet=True).stdout)["token"]
    (site.folder / "token").write_text(token)

    def answers():
        def answer(gateway):
            try:
                return site.get("summary", gateway, token) and 200
            except urllib.error.HTTPError as error:
                return error.code
            except OSError:
                return 0
        return [answer(0), answer(1)]

    if "--control" not in sys.argv:
        rules = f"table ip cut {{\nchain c {{\ntype filter hook input priority 0\nip daddr {site.network}.0/24 tcp dport 19000 drop\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    need(wait_until(lambda: answers() == [200, 200], 5), "the operator is not served before the upgrade")

    asked = site.folder / "asked"
    restart = f"echo $TIDAL_ROLE $TIDAL_INDEX > {asked}.new; mv {asked}.new {asked}; while test -e {asked}; do sleep 0.05; done"
    words = site.command("upgrade", "--config", site.site / "array.toml", "--even-if-current", "--timeout", "10s", "--restart", restart)
    command = subprocess.Popen(words, env=site.environment())
    while command.poll() is None:
        if asked.exists():
            role, number = asked.read_text().split()
            machine = (role, int(number))
            say(f"    restarting {machine}; the gateways answer the operator with {answers()}")
            site.restart(machine)
            time.sleep(1)  # as long as `systemctl restart` takes
            asked.unlink()
        time.sleep(0.02)
    wait_until(lambda: 200 in answers(), 15)
    urls = json.loads((site.site / "access.json").read_text())["gateways"]
    stop = subprocess.run([TIDAL, "set", "--turbine", "0", "--stop", "--token-file", site.folder / "token",
                           *[word for url in urls for word in ("--gateway", url)]], env=site.environment()).returncode
    return stop != 0, f"the upgrade exits with {command.returncode}; the gateways then answer an operator with {answers()}, and her stop exits with {stop}"


run(case)
