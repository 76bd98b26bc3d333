"""Takes a loaded site of the last release to this build by a planned stop, as the manual says.

Operators keep writing limits all the while. One machine is given this build too early, one is left
on the old build, and the others are killed during their first start.
"""

import itertools
import json
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import facts
from facts import HOSTS, LATCHED, LOCKED, STOPPED, TURBINES
from harness.client import Client, results_of
from harness.launcher import START_LIMIT_S, Site, eventually
from make_fixtures import give_orders, handle_alarms, make_people
from upgrade_test import require, require_ledgers, require_old_orders_can_be_undone

NOT_JUDGED = 77  # an exit status


class Operators:
    """Each turbine's limit only falls, by a watt at a time, so its value names the last order."""

    def __init__(self, site):
        self.sent, self.saved, self.is_working = {}, {}, True
        self.threads = [
            threading.Thread(target=self.work, args=(Client(site, turbine), turbine), daemon=True)
            for turbine in range(TURBINES)
        ]

    def work(self, client, turbine):
        for count in itertools.takewhile(lambda _: self.is_working, itertools.count()):
            limit_w = self.sent[turbine] = 120_000 - count
            order = {"turbines": [turbine], "power_limit_w": limit_w}
            answer = client.ask(count % 2, "/setpoints", order)
            if [row["outcome"] for row in results_of(answer)] == ["saved"]:
                self.saved[turbine] = limit_w
            time.sleep(0.01)

    def start(self):
        """Returns once each has had an order saved."""
        for thread in self.threads:
            thread.start()
        eventually(lambda: len(self.saved) == TURBINES, "an order to be saved for each turbine")

    def finish(self):
        self.is_working = False
        for thread in self.threads:
            thread.join()

    def require_kept(self, client):
        for gateway in 0, 1:
            for row in client.get("/status", gateway)["turbines"]:
                sent, saved = self.sent[row["turbine"]], self.saved[row["turbine"]]
                assert sent <= row["power_limit_w"] <= saved, (row, sent, saved)


def require_ready(site, new):
    config = site.site / "array.toml"
    refusal = site.ask("upgrade", "--config", config, "--check", tidal=new)
    assert refusal[0] == 1 and "stop the whole site" in refusal[1]["detail"], refusal
    answer = site.ask("upgrade", "--config", config, "--check-stop", tidal=new)
    assert answer == (0, {"ready": True, "obstacles": []}), answer
    for machine in site.addresses:
        config = site.home(machine) / "array.toml"
        subprocess.run([new, "upgrade", "--config", config, "--check-stop"], check=True)


def require_refusal(site, machine, tidal, words):
    """The machine does not stay beside peers of the other release, and its stores stay its own."""

    def stores():
        return {file: file.read_bytes() for file in site.home(machine).glob("data/*/store")}

    before = stores()
    site.boot(machine, tidal)
    assert site.services.pop(machine).wait(START_LIMIT_S) == 1
    assert words in site.log(machine), site.log(machine)
    return before and stores() == before


def start_too_early(site, client, new):
    host = site.hosts[0]
    site.terminate(host)
    assert require_refusal(site, host, new, "stop the whole site"), "its stores were converted"
    site.boot(host)
    client.wait_for_service()


def start_with_a_straggler(site, old, new):
    *machines, straggler = sorted(site.addresses, key=lambda machine: machine == site.hosts[0])
    delays = random.Random(1)
    site.tidal = new
    for machine in machines:
        if machine[0] == "plant":  # whose proof does not outlive a kill, in any release
            continue
        site.boot(machine)
        time.sleep(delays.uniform(1, 1.1))  # it has asked its peers for a second
        site.kill(machine)
    for machine in machines:
        site.boot(machine)
    eventually(lambda: all(site.log(one).count("Running") > 1 for one in machines), "a start")
    require_refusal(site, straggler, old, "install the same package")
    site.boot(straggler)


def require_sound_records(site):
    run = site.gather_records()
    assert subprocess.run([site.tidal, "check", run]).returncode in (0, 3)
    report = json.loads((run / "report.json").read_text())
    assert report["violations"] == [] and report["promises"]["P2"]["checked"] > 0, report


def stop_and_upgrade(site, old, new):
    client = Client(site, seed=0)
    site.start()
    client.wait_for_service()
    tokens = make_people(client)
    give_orders(site, client, release=13, erin=next(iter(tokens)))
    handle_alarms(client)
    said = {"tokens": tokens, "ledgers": facts.ledger_facts(client, 0)}
    del said["ledgers"]["audit"]  # which the operators are about to push off its first page

    operators = Operators(site)
    operators.start()
    require_ready(site, new)
    start_too_early(site, client, new)
    said["turbines"], latched = facts.turbine_facts(client), facts.latched_stops(client)
    for row in said["turbines"]["setpoints"]:
        del row["power_limit_w"]
    site.stop()
    operators.finish()

    start_with_a_straggler(site, old, new)
    client.wait_for_service()
    eventually(lambda: facts.held_turbines(client) == 0, "the units to be let run")
    operators.require_kept(client)
    for gateway in 0, 1:
        require(said["turbines"], lambda: facts.turbine_facts(client, gateway), "the turbines")
    require_ledgers(client, said)
    assert LATCHED in [stop["turbine"] for stop in latched], latched
    require(latched, lambda: facts.latched_stops(client), "the latched stops")
    assert len(facts.latched_stops(client)) == len(latched), facts.latched_stops(client)
    rows = client.get("/status")["turbines"]
    assert not rows[STOPPED]["run"] and not rows[LOCKED]["run"], rows
    assert [each["format"] for each in site.ask("hosts")[1]["formats"]] == [14]

    require_old_orders_can_be_undone(client, said)
    operators = Operators(site)
    operators.start()
    operators.finish()
    operators.require_kept(client)
    site.stop()
    require_sound_records(site)


def main():
    old, new = (Path(build).resolve() / "tidal" for build in sys.argv[1:])
    if not old.exists():
        print(f"SKIPPED: there is no {old}; `make last-release` builds the last release.")
        sys.exit(NOT_JUDGED)
    with tempfile.TemporaryDirectory() as scratch:
        site = Site(old, Path(scratch), TURBINES, HOSTS)
        try:
            stop_and_upgrade(site, old, new)
        except BaseException:
            for log in Path(scratch).rglob("log"):
                print(f"---- {log}\n{log.read_text()[-2000:]}")
            raise
        finally:
            site.stop()


if __name__ == "__main__":
    main()
