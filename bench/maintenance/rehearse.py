#!/usr/bin/env python3
"""Rehearses docs/operations.md on real processes under operator load: a rolling upgrade of every
host and gateway, its rollback, and the replacement of a dead host by an empty one with another
address. If the new build has a new format, it is first rolled out again and the format raised.
Prints a line of JSON for each run of missed cycles, and then one of figures. Exits 1 if a
step failed, a promise broke, a saved setpoint was lost, the replacement was not properly admitted,
or a turbine missed a cycle while one of its hosts was being worked on. A step that fails ends
the play, but what was missed or lost until then is still judged and printed.
"""

import argparse
import collections
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time

from machines import Site, tied
from verdict import Replacement, Setpoints, Verdict, Work

ROOT = pathlib.Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tests" / "audit"))
from witness import Witness

OPERATORS = ROOT / "bench" / "machines" / "operators.py"
PATIENCE_S = 120
BUSY_LEADERS_PATIENCE_S = 5
REPLACED_HOST = 1
# `tidal upgrade` runs this for each machine. It asks this script to do the restart, and waits.
RESTART = 'echo "restart $TIDAL_ROLE $TIDAL_INDEX"; read -r _'


class Failure(SystemExit):
    pass


def require(holds, what):
    if not holds:
        raise Failure(f"failed: {what}")


def await_that(condition, what):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        require(time.monotonic() < deadline, what)
        time.sleep(0.1)


def format_of(programs):
    version = subprocess.check_output([programs / "tidal-controller", "--version"])
    return json.loads(version)["format"]


class Rehearsal:
    def __init__(self, site, busy_machine):
        self.site = site
        self.busy_machine = busy_machine
        self.figures = {}
        self.work = []
        self.killed_s = None  # when a host was, and lost its last records
        self.replacement = None

    def hosts(self):
        return (self.site.ask("hosts")[1] or {}).get("hosts", [])

    def cycle(self):
        return self.site.ask("status")[1]["summary"]["cycle"]

    def leaders(self):
        """How many hosts lead how many units."""
        return dict(collections.Counter(host["leading"] for host in self.hosts()))

    def await_calm(self):
        def is_calm(host):
            return host["whole"] == host["replicas"] and not host["drained"]

        await_that(lambda: (hosts := self.hosts()) and all(map(is_calm, hosts)), "a calm array")

    def await_leaders(self):
        """A leader that keeps stalling waits ever longer, so on a busy machine some stay away."""
        excused_from = time.monotonic() + BUSY_LEADERS_PATIENCE_S

        def is_settled():
            at_home = [host["leading"] == host["planned_leading"] for host in self.hosts()]
            is_excused = self.busy_machine and time.monotonic() > excused_from
            return at_home and (all(at_home) or is_excused)

        await_that(is_settled, "all leaders home")

    def upgrade(self, programs, *flags, restarts_on=None, config=None):
        """Returns the last event. A machine's work counts from the end of the last one's until
        the end of the next one's, which takes in the return of its leaders."""
        site = self.site
        command = tied("engineer", programs / "tidal", "upgrade", "--dir", site.folder, "--json")
        command += ["--config", config or site.folder / "array.toml", "--restart", RESTART, *flags]
        marks, machines = [self.cycle()], []
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        with subprocess.Popen(command, text=True, bufsize=1, **pipes) as process:
            for line in process.stdout:
                print(line, end="", file=sys.stderr)
                if line.startswith("restart"):
                    role, index = line.split()[1], int(line.split()[2])
                    site.stop(role, index)
                    site.start(role, index, restarts_on or programs)
                    machines.append(
                        (f"restart of {role} {index}", index if role == "host" else None)
                    )
                    process.stdin.write("\n")
                    continue
                require(line.startswith("{"), line)
                if (last := json.loads(line))["event"] == "upgraded":
                    marks.append(self.cycle())
        marks += [self.cycle()] * 2
        self.work += [Work(*machine, *span) for machine, *span in zip(machines, marks, marks[2:])]
        require((process.returncode == 0) == (last["event"] == "done"), "a true exit status")
        return last

    def move_to(self, programs, name):
        began = time.monotonic()
        # A machine that stalls can stop a turbine, and so the upgrade. An engineer would go on.
        while "a turbine has stopped" in (last := self.upgrade(programs))["detail"]:
            self.figures["resumed"] = self.figures.get("resumed", 0) + 1
        require(last["event"] == "done", last["detail"])
        builds = {build for host in self.hosts() for build in host["builds"]}
        require(len(builds) == 1, f"one build, not {builds}")
        self.await_calm()
        self.await_leaders()
        seconds = round(time.monotonic() - began)
        self.figures[name] = {"build": builds.pop(), "s": seconds, "leaders": self.leaders()}

    def meet_trouble(self, old, new):
        """Another schedule is refused with nothing stopped. A host that comes back on the wrong
        build stops the upgrade there, and no host that shares a unit with it can be drained."""
        site, other = self.site, self.site.folder / "other.toml"
        text = (site.folder / "array.toml").read_text()
        other.write_text(text.replace("turbines = ", "turbines = 1", 1))
        require(
            self.upgrade(new, config=other)["event"] == "refused" and not self.work, "a refusal"
        )
        last = self.upgrade(new, "--timeout", "2", restarts_on=old)
        require(last["event"] == "stopped" and last["step"] == 1, "a stop at the first host")
        drained = [host["host"] for host in self.hosts() if host["drained"]]
        require(len(drained) == 1, "that host left drained")
        neighbour = next(each for each in site.units() if drained[0] in each)
        status, answer = site.ask("drain", max(set(neighbour) - set(drained)))
        require(status == 1 and answer["outcome"] == "refused", "a second drain refused")

    def meet_other_law(self, old, other):
        """It is refused with nothing stopped. Started all the same, it is kept out."""
        site, began = self.site, self.cycle()
        require("control law" in self.upgrade(other)["detail"], "another law refused")
        require(site.ask("drain", 0)[0] == 0, "a host drained")
        site.stop("host", 0)
        site.start("host", 0, other)
        require(site.ask("wait", 0, "--timeout", 2)[0] == 1, "another law kept out")
        site.stop("host", 0)
        self.work.append(Work("another law on host 0", 0, began, self.cycle()))
        self.move_to(old, "recovery")

    def replace_host(self, programs):
        site, began = self.site, self.cycle()
        self.killed_s = time.monotonic()
        site.kill("host", REPLACED_HOST)
        require(site.ask("drain", REPLACED_HOST)[0] == 0, "the dead host drained")
        await_that(lambda: not self.hosts()[REPLACED_HOST]["builds"], "the dead host unheard")
        leaders_meanwhile = self.leaders()
        site.give_new_address(REPLACED_HOST)
        require(not site.stores(REPLACED_HOST), "an empty machine")
        started = time.monotonic()
        site.start("host", REPLACED_HOST, programs)
        require(site.ask("wait", REPLACED_HOST)[0] == 0, "the new machine whole")
        stores = site.stores(REPLACED_HOST)
        require(site.ask("undrain", REPLACED_HOST)[0] == 0, "the new machine undrained")
        await_that(lambda: self.hosts()[REPLACED_HOST]["leading"], "leaders on the new machine")
        self.await_calm()
        self.await_leaders()
        self.work.append(Work("the replacement", REPLACED_HOST, began, self.cycle()))
        self.figures["replacement"] = {
            "s": round(time.monotonic() - started, 1),
            "leaders_meanwhile": leaders_meanwhile,
            "leaders": self.leaders(),
        }
        self.replacement = Replacement(REPLACED_HOST, began, stores)

    def units_by_format(self):
        return {each["format"]: each["units"] for each in self.site.ask("hosts")[1]["formats"]}

    def raise_format(self, old, new):
        """Not while a host is on the old build, and after it there is no way back."""
        site, before = self.site, self.units_by_format()
        require(site.ask("raise-format", programs=new)[0] == 1, "an early raise refused")
        self.move_to(new, "second_upgrade")
        require(self.units_by_format() == before, "the old format until it is raised")
        began, started = self.cycle(), time.monotonic()
        status, answer = site.ask("raise-format", programs=new)
        seconds = round(time.monotonic() - started, 2)
        require(status == 0, answer["detail"])
        after = {format_of(new): sum(before.values())}
        await_that(lambda: self.units_by_format() == after, "every unit in the new format")
        require("no longer be rolled back" in self.upgrade(old)["detail"], "a late rollback refused")
        self.work += [Work("the raise", host["host"], began, self.cycle()) for host in self.hosts()]
        self.figures["raise"] = {"s": seconds, "before": before, "after": after}
        site.tidal = new / "tidal"  # only that can read the records from here on

    def play(self, flags):
        self.await_leaders()
        self.meet_trouble(flags.old, flags.new)
        self.move_to(flags.new, "upgrade")
        self.move_to(flags.old, "rollback")
        if flags.other_law:
            self.meet_other_law(flags.old, flags.other_law)
        has_new_format = format_of(flags.new) > format_of(flags.old)
        if has_new_format:
            self.raise_format(flags.old, flags.new)
        self.replace_host(flags.new if has_new_format else flags.old)


def start_operators(site, turbines, log):
    access = json.loads((site.folder / "access.json").read_text())
    load = ["--gateways", *(url.split("//")[1] for url in access["gateways"])]
    load += ["--token-file", site.folder / "gateway.token", "--duration", 3600]
    load += ["--setpoints-per-s", turbines / 2, "--onlookers", turbines // 10]
    with log.open("w") as output:
        return subprocess.Popen(tied("operators", OPERATORS, *load), stdout=output)


def rehearse(flags, folder):
    """Returns the gaps and the figures."""
    site = Site(folder / "site", flags.old, flags.turbines, flags.hosts)
    rehearsal, log = Rehearsal(site, flags.busy_machine), folder / "operators.jsonl"
    witness = Witness(os.sched_getaffinity(0))
    try:
        site.start_all(flags.old)
        rehearsal.await_calm()
        operators = start_operators(site, flags.turbines, log)
        first = rehearsal.cycle()
        try:
            rehearsal.play(flags)
        except Failure as failure:
            rehearsal.figures["failure"] = failure.code
        operators.terminate()
        operators.wait()
        end = rehearsal.cycle()
        time.sleep(1)  # for the last reports and records
        last_status = site.ask("status")[1]
    finally:
        site.stop_all()
        stalls = witness.finish()

    verdict, setpoints = Verdict(site, folder / "run", rehearsal.killed_s), Setpoints(log)
    gaps = list(verdict.gaps(first, end, rehearsal.work, stalls))
    if rehearsal.replacement:
        rehearsal.figures["admissions"] = verdict.admissions(rehearsal.replacement, setpoints)
    turbine_cycles = flags.turbines * (end - first)
    missed = turbine_cycles - verdict.commanded(first, end)
    return gaps, {
        "unserved_per_million": round(1e6 * missed / max(turbine_cycles, 1), 1),
        "latched_stops": verdict.report["safe_stops"],
        **rehearsal.figures,
        "setpoints": setpoints.figures(last_status),
        "turbine_cycles": turbine_cycles,
        "missed": missed,
        "missed_during_own_hosts_work": sum(gap["missed"] for gap in gaps if gap["on_its_hosts"]),
        "missed_with_no_stall_seen": sum(gap["missed"] for gap in gaps if not gap["stalls_ms"]),
        "stalls_seen": sum(map(len, stalls.values())),
        "safe_stops": verdict.report["safe_stops"],
        **verdict.promises(),
        "skipped": ["another law"] * (not flags.other_law)
        + ["misses during work, and leaders away"] * flags.busy_machine,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for build in ("old", "new", "--other-law"):
        parser.add_argument(build, type=lambda text: pathlib.Path(text).resolve(), help="programs")
    parser.add_argument("--turbines", type=int, default=400)
    parser.add_argument("--hosts", type=int, default=40)
    parser.add_argument(
        "--busy-machine", action="store_true", help="excuse misses and leaders away"
    )
    parser.add_argument("--keep", type=pathlib.Path, help="a new folder to leave the records in")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))  # and so clean up

    with tempfile.TemporaryDirectory(prefix="tidal-") as scratch:
        gaps, figures = rehearse(flags, (flags.keep or pathlib.Path(scratch)).resolve())
    print(*map(json.dumps, [*gaps, figures]), sep="\n", flush=True)
    if "failure" in figures:
        sys.exit(figures["failure"])
    require(figures["upgrade"]["build"] != figures["rollback"]["build"], "two builds")
    require(figures["setpoints"].get("saved") and not figures["setpoints"]["lost"], "setpoints")
    require(len(set(figures["admissions"].values())) == 1, "every new replica properly admitted")
    require(not figures["promises_broken"], "promises")
    require(not figures["missing_evidence"], "complete records")
    require(figures["missed"] == sum(gap["missed"] for gap in gaps), "samples until the end")
    require(flags.busy_machine or not figures["missed_during_own_hosts_work"], "no missed cycle")


if __name__ == "__main__":
    main()
