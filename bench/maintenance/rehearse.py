#!/usr/bin/env python3
"""Rehearses docs/operations.md with two builds, under load: a rolling upgrade of every host and
gateway, its rollback, and the replacement of a dead host by an empty one with another address. If
the new build has a new format, it is first rolled out again and the format raised.

Prints a line of JSON for each run of missed cycles, and then one of figures. Exits 1 if a step
failed, a promise broke, the judge has a finding, or a turbine stopped, or missed a cycle while one
of its hosts was being worked on. Exits 77, for not judged, if stalls of the machine stopped one.
After a step has failed, what happened until then is still judged and printed.
"""

import argparse
import collections
import gc
import json
import re
import signal
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))
from harness import load
from harness.client import Client
from harness.launcher import NEXT_BUILD, Site, copy_as_another_build, version_of, wait_until
from harness.stalls import StallDetector
from judge import control, maintenance, verdict

WAIT_S = 120
BUSY_LEADERS_WAIT_S = 5
REPLACED_HOST = 1
NOT_JUDGED = 77  # an exit status


class Failure(SystemExit):
    pass


def require(holds, what):
    if not holds:
        raise Failure(f"failed: {what}")


def wait_for(condition, what):
    require(wait_until(condition, WAIT_S, period_s=0.1), what)


class Rehearsal:
    def __init__(self, site, busy_machine):
        self.site = site
        self.busy_machine = busy_machine
        self.figures = {}
        self.saved_names = []  # each is an account's name, and the text of a logbook entry
        self.work = []  # (what, its host or None, first cycle, last cycle)
        self.killed_s = self.killed_cycle = None  # of the host that is replaced
        self.stores = {}  # of its replacement, as they were when that was first called reintegrated

    def hosts(self):
        return (self.site.ask("hosts")[1] or {}).get("hosts", [])

    def cycle(self):
        return self.site.ask("status")[1]["summary"]["cycle"]

    def leaders(self):
        """How many hosts lead how many units."""
        return dict(collections.Counter(host["leading"] for host in self.hosts()))

    def wait_for_all_replicas(self):
        def is_in_service(host):
            return host["whole"] == host["replicas"] and not host["drained"]

        wait_for(
            lambda: (hosts := self.hosts()) and all(map(is_in_service, hosts)),
            "every replica in service",
        )

    def wait_for_leaders(self):
        """A replica that keeps stalling waits ever longer to lead again, so on a busy machine
        some never do."""
        excused_from = time.monotonic() + BUSY_LEADERS_WAIT_S

        def is_settled():
            as_planned = [host["leading"] == host["planned_leading"] for host in self.hosts()]
            is_excused = self.busy_machine and time.monotonic() > excused_from
            return as_planned and (all(as_planned) or is_excused)

        wait_for(is_settled, "all leaders on their planned hosts")

    def upgrade(self, tidal, *flags, restarts_with=None, config=None):
        """Returns the last event. The work on a machine counts from the end of the previous
        machine's until the end of the next one's, which includes the return of its leaders."""
        marks, machines = [self.cycle()], []

        def restart(machine):
            self.site.terminate(*{machine} & self.site.services.keys())
            self.site.launch(machine, restarts_with or tidal)
            role, index = machine
            machines.append((f"restart of {role} {index}", index if role == "host" else None))
            return 0

        with self.site.upgrade(tidal, restart, "--json", *flags, config=config) as (process, lines):
            for line in lines:
                print(line, end="", file=sys.stderr)
                require(line.startswith("{"), line)
                if (last := json.loads(line))["event"] == "upgraded":
                    marks.append(self.cycle())
        marks += [self.cycle()] * 2
        self.work += [(*machine, *span) for machine, *span in zip(machines, marks, marks[2:])]
        require((process.returncode == 0) == (last["event"] == "done"), "a true exit status")
        return last

    def save_in_ledgers(self, name: str) -> None:
        client = Client(self.site, 0)
        account = {"name": name, "password": "a long enough password", "role": "viewer"}

        def is_answered(path: str, body: dict[str, str]) -> bool:
            return 200 <= (client.ask(len(self.saved_names) % 2, path, body)["status"] or 0) < 429

        for call in ("/accounts", account), ("/logbook", {"text": name, "key": name}):
            wait_for(partial(is_answered, *call), f"an answer from {call[0]}")
        self.saved_names.append(name)
        self.require_all_kept()

    def require_all_kept(self) -> None:
        """Each gateway has what any build saved in its ledgers, and no turbine is kept parked."""
        client = Client(self.site, 0)

        def has_all(gateway: int, path: str, table: str, key: str) -> bool:
            rows = (client.read(path, gateway) or {}).get(table, [])
            return {row[key] for row in rows} >= set(self.saved_names)

        for gateway in (0, 1):
            for ledger in ("/accounts", "accounts", "name"), ("/logbook", "entries", "text"):
                wait_for(partial(has_all, gateway, *ledger), f"{ledger[0]} of gateway {gateway}")
            for row in client.get("/status", gateway)["turbines"]:
                require(row.get("run", True) and not row.get("awaits_locks"), f"it runs: {row}")

    def move_to(self, tidal, name):
        self.save_in_ledgers(name)
        began = time.monotonic()
        # A machine that stalls can stop a turbine, and so the upgrade. An engineer would go on.
        while "a turbine has stopped" in (last := self.upgrade(tidal))["detail"]:
            self.figures["resumed"] = self.figures.get("resumed", 0) + 1
        require(last["event"] == "done", last["detail"])
        builds = {build for host in self.hosts() for build in host["builds"]}
        require(len(builds) == 1, f"one build, not {builds}")
        self.wait_for_all_replicas()
        self.wait_for_leaders()
        seconds = round(time.monotonic() - began)
        self.figures[name] = {"build": builds.pop(), "s": seconds, "leaders": self.leaders()}
        self.require_all_kept()

    def fail_to_upgrade(self, old, new):
        """Another schedule is refused with nothing stopped. A host that comes back on the wrong
        build stops the upgrade there, and no host that shares a unit with it can be drained."""
        site, other = self.site, self.site.site / "other.toml"
        text = (site.site / "array.toml").read_text()
        other.write_text(text.replace("turbines = ", "turbines = 1", 1))
        require(
            self.upgrade(new, config=other)["event"] == "refused" and not self.work, "a refusal"
        )
        last = self.upgrade(new, "--timeout", "2", restarts_with=old)
        require(last["event"] == "stopped" and last["step"] == 1, "a stop at the first host")
        drained = [host["host"] for host in self.hosts() if host["drained"]]
        require(len(drained) == 1, "that host left drained")
        neighbour = site.hosts_of(site.replicas_on(drained[0])[0][1])
        status, answer = site.ask("drain", max(set(neighbour) - set(drained)))
        require(status == 1 and answer["outcome"] == "refused", "a second drain refused")

    def try_another_law(self, old, other):
        """The upgrade is refused with nothing stopped. A host that is started with that law all the
        same is not admitted."""
        site, began = self.site, self.cycle()
        require("control law" in self.upgrade(other)["detail"], "another law refused")
        require(site.ask("drain", 0)[0] == 0, "a host drained")
        site.terminate(("host", 0))
        site.launch(("host", 0), other)
        require(site.ask("wait", 0, "--timeout", 2)[0] == 1, "another law kept out")
        _, turbine, replica = site.replicas_on(0)[0]

        def refusal():
            shown = site.ask("status", "--turbine", turbine)[1]
            return shown and shown["replicas"][replica].get("refused")

        wait_for(lambda: refusal() == "other_law", "its law given as the reason")
        site.terminate(("host", 0))
        self.work.append(("another law on host 0", 0, began, self.cycle()))
        require(site.ask("undrain", 0)[0] == 0, "the host handed over to the upgrade")
        self.move_to(old, "recovery")

    def stores_on(self, host):
        """The files of setpoints on the host's disk, by turbine."""
        files = self.site.home(host).glob("data/turbine-*/store")
        return {int(re.search(r"\d+", file.parent.name)[0]): file.read_bytes() for file in files}

    def replace_host(self, tidal):
        site, began, host = self.site, self.cycle(), ("host", REPLACED_HOST)
        self.killed_s = time.monotonic()
        site.kill(host)
        require(site.ask("drain", REPLACED_HOST)[0] == 0, "the dead host drained")
        wait_for(lambda: not self.hosts()[REPLACED_HOST]["builds"], "the dead host silent")
        leaders_meanwhile = self.leaders()
        site.replace_machine(host)
        require(not self.stores_on(host), "an empty machine")
        started = time.monotonic()
        site.launch(host, tidal)
        require(site.ask("wait", REPLACED_HOST)[0] == 0, "the new machine reintegrated")
        stores = self.stores_on(host)
        require(site.ask("undrain", REPLACED_HOST)[0] == 0, "the new machine undrained")
        wait_for(lambda: self.hosts()[REPLACED_HOST]["leading"], "leaders on the new machine")
        self.wait_for_all_replicas()
        self.wait_for_leaders()
        self.work.append(("the replacement", REPLACED_HOST, began, self.cycle()))
        self.figures["replacement"] = {
            "s": round(time.monotonic() - started, 1),
            "leaders_meanwhile": leaders_meanwhile,
            "leaders": self.leaders(),
        }
        self.killed_cycle, self.stores = began, stores

    def units_by_format(self):
        return {each["format"]: each["units"] for each in self.site.ask("hosts")[1]["formats"]}

    def raise_format(self, old, new):
        """The raise is refused while a host is on the old build, and a rollback after it."""
        site, before = self.site, self.units_by_format()
        require(site.ask("raise-format", tidal=new)[0] == 1, "an early raise refused")
        self.move_to(new, "second_upgrade")
        require(self.units_by_format() == before, "the old format until it is raised")
        began, started = self.cycle(), time.monotonic()
        status, answer = site.ask("raise-format", tidal=new)
        seconds = round(time.monotonic() - started, 2)
        require(status == 0, answer["detail"])
        after = {version_of(new)["format"]: sum(before.values())}
        wait_for(lambda: self.units_by_format() == after, "every unit in the new format")
        require(
            "no longer be rolled back" in self.upgrade(old)["detail"], "a late rollback refused"
        )
        self.work += [("the raise", host["host"], began, self.cycle()) for host in self.hosts()]
        self.figures["raise"] = {"s": seconds, "before": before, "after": after}
        site.tidal = new  # only that build can read the records from here on

    def run(self, flags):
        self.wait_for_leaders()
        self.fail_to_upgrade(flags.old, flags.new)
        self.move_to(flags.new, "upgrade")
        self.move_to(flags.old, "rollback")
        if flags.other_law:
            self.try_another_law(flags.old, flags.other_law)
        has_new_format = version_of(flags.new)["format"] > version_of(flags.old)["format"]
        if has_new_format:
            self.raise_format(flags.old, flags.new)
        self.replace_host(flags.new if has_new_format else flags.old)
        self.require_all_kept()


def start_operators(site, turbines):
    cores = site.cores_for("operators")
    return load.SteadyOperators(site, turbines / 2, onlookers=turbines // 10, cores=cores)


def judge(rehearsal, record, window):
    """Returns the findings, the gaps and the figures."""
    site = rehearsal.site
    boot = site.gather_records()
    checker = verdict.ask_checker_twice(site.tidal, boot, rehearsal.killed_s)
    verdict.export(site.tidal, [boot])

    def judge_turbine(turbine):
        hosts, checks = site.hosts_of(turbine.number), list(verdict.BY_CYCLE_NUMBER)
        if rehearsal.killed_cycle and REPLACED_HOST in hosts:
            replaced = {"replica": hosts.index(REPLACED_HOST), "killed": rehearsal.killed_cycle}
            store = rehearsal.stores[turbine.number]
            checks.append(partial(maintenance.replacement_is_admitted, **replaced, store=store))
        gaps = list(maintenance.gaps_during(turbine, hosts, window, rehearsal.work))
        served = sum(row.cycle in window for row in control.accepted(turbine, "control"))
        stalled_stops = [
            outage
            for outage in control.outages(turbine)
            for span in [(outage.undecided, outage.last)]
            if outage.stop
            and (control.stalled(turbine, *span) or control.was_withheld(turbine, *span))
        ]
        return verdict.breaches(turbine, checks), gaps, [len(window) - served], stalled_stops

    by_turbine = verdict.for_each_turbine(record, [boot], judge_turbine)
    findings, gaps, missed, stalled_stops = (sum(lists, []) for lists in zip(*by_turbine))
    turbine_cycles = site.turbines * len(window)
    figures = {
        "unserved_per_million": round(1e6 * sum(missed) / max(turbine_cycles, 1), 1),
        "latched_stops": checker["safe_stops"],
        "stops_during_stalls": len(stalled_stops),
        "steal_percent": round(record["steal_percent"], 1),
        **rehearsal.figures,
        **verdict.load_figures(record),
        "turbine_cycles": turbine_cycles,
        "missed": sum(missed),
        "missed_during_own_hosts_work": sum(gap["missed"] for gap in gaps if gap["on_its_hosts"]),
        "missed_with_no_stall_seen": sum(gap["missed"] for gap in gaps if not gap["stalls_ms"]),
        "stalls_seen": sum(map(len, record["stalls"].values())),
    }
    return findings, gaps, figures | checker


def rehearse(flags, folder):
    site = Site(flags.old, folder, flags.turbines, flags.hosts, divide_cores=True)
    rehearsal, client = Rehearsal(site, flags.busy_machine), Client(site, 0)
    detector = StallDetector()
    try:
        site.start()
        rehearsal.wait_for_all_replicas()
        operators = start_operators(site, flags.turbines)
        first = rehearsal.cycle()
        try:
            rehearsal.run(flags)
        except Failure as failure:
            rehearsal.figures["failure"] = failure.code
        record = load.finish([operators], client) | {"turbines": flags.turbines}
        window = range(first, rehearsal.cycle())
        time.sleep(1)  # for the last reports and records
        client.get("/status")
    finally:
        site.stop()
        stalls = detector.finish()
    return judge(rehearsal, record | stalls, window)


def as_two_builds(tidal, folder):
    """Saves compiling a second build. The new one is a copy under another name, which acts as the
    build of the next format."""
    copy = copy_as_another_build(tidal, folder / "copy")
    (folder / "new").mkdir()
    setting = " ".join(map("=".join, NEXT_BUILD.items()))
    for name in ("tidal", "tidal-controller"):
        (folder / "new" / name).write_text(f'#!/bin/sh\n{setting} exec "{copy.with_name(name)}" "$@"\n')
        (folder / "new" / name).chmod(0o755)
    return tidal, folder / "new/tidal"


def tidal_in(build):
    return Path(build).resolve() / "tidal"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("old", type=tidal_in, help="a folder of programs")
    add("new", type=tidal_in, nargs="?", help="another; by default, the first plays both parts")
    add("--other-law", type=tidal_in, help="a third, with another control law")
    add("--turbines", type=int, default=400)
    add("--hosts", type=int, default=40)
    add("--busy-machine", action="store_true", help="excuse misses and misplaced leaders")
    add("--keep", type=Path, help="a new folder to leave the records in")
    flags = parser.parse_args()
    if not flags.old.exists():
        print(f"SKIPPED: there is no {flags.old}; `make last-release` builds the last release.")
        sys.exit(NOT_JUDGED)
    gc.disable()  # millions of rows, none of them garbage
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # and so clean up

    with tempfile.TemporaryDirectory(prefix="tidal-") as scratch:
        if not flags.new:
            flags.old, flags.new = as_two_builds(flags.old, Path(scratch))
        findings, gaps, figures = rehearse(flags, (flags.keep or Path(scratch)).resolve())
    skipped = ["another law"] * (not flags.other_law)
    skipped += ["misses during work, and misplaced leaders"] * flags.busy_machine
    verdict.print_findings(findings)
    print(*map(json.dumps, [*gaps, figures | {"skipped": skipped}]), sep="\n", flush=True)
    if "failure" in figures:
        sys.exit(figures["failure"])
    require(figures["upgrade"]["build"] != figures["rollback"]["build"], "two builds")
    require(figures["setpoints"]["saved"] and not findings, "saved setpoints and no finding")
    require(not figures["promises_broken"], "promises")
    require(not figures["missing_evidence"], "complete records")
    require(figures["missed"] == sum(gap["missed"] for gap in gaps), "samples until the end")
    require(flags.busy_machine or not figures["missed_during_own_hosts_work"], "no missed cycle")
    if stops := figures["latched_stops"]:
        by_machine = stops <= figures["stops_during_stalls"]
        require(flags.busy_machine and by_machine, "no stopped turbine")
        print(f"NOT JUDGED: the machine withheld CPU, and turbines made {stops} stops.")
        sys.exit(NOT_JUDGED)


if __name__ == "__main__":
    main()
