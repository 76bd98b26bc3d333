"""Judges a rehearsal from what it left behind: the records of every machine, the operators' log,
the stalls that the witness saw, and the disks of the machine that replaced a dead one."""

import collections
import csv
import json
import struct
import subprocess
import sys
import typing

from machines import cores_for

RECORDS_LOST_BY_A_KILL_S = 1  # at most
CYCLES_COMPARED = 100  # after an admission
CYCLES_AROUND_A_GAP = 10  # whose events are shown with it


class Work(typing.NamedTuple):
    what: str
    host: int | None  # none for a gateway
    first: int  # cycles
    last: int


class Replacement(typing.NamedTuple):
    host: int
    killed: int  # the cycle, or one just before it
    stores: dict  # by turbine and seat, as they were when the new machine was first called whole


def rows_of(table):
    with table.open() as file:
        for row in csv.DictReader(file):
            yield {
name: int(cell) if cell.isdigit() else cell for name, cell in row.items()
}

def newest_in(store):
    """The revision and the bytes of the newer of a store's two slots; see src/os/store.hpp."""
    header = struct.Struct("<8x2xQI8xQ")  # of which: the sequence number, the length, the revision
    slots = store[: len(store) // 2], store[len(store) // 2 :]
    newest = max(slots, key=header.unpack_from)
    return header.unpack_from(newest)[2], newest


class Setpoints:
    """What the operators were told."""

    def __init__(self, log):
        self.outcomes = collections.Counter()
        self.failed_attempts = collections.Counter()
        self.saved = collections.defaultdict(list)  # by turbine: (revision, limit_w, start cycle)
        for row in map(json.loads, log.read_text().splitlines()):
            if not (limit_w := row.get("sent", {}).get("power_limit_w")):
                continue
            result = row["answer"].get("results", [{"outcome": "unanswered"}])[0]
            self.outcomes[result["outcome"]] += 1
            self.failed_attempts.update(row["failures"])
            if result["outcome"] == "saved":
                promise = result["revision"], limit_w, result["start_cycle"]
                self.saved[result["turbine"]].append(promise)

    def figures(self, last_status):
        """Revisions count up through the whole run, so one that is lost is given out again, or
        leaves its turbine's last revision short or with another value."""
        lost = 0
        for turbine, saved in self.saved.items():
            view, (last, limit_w, _) = last_status["turbines"][turbine], max(saved)
            lost += len(saved) - len({revision for revision, _, _ in saved})
            lost += view["revision"] < last
            lost += view["revision"] == last and view["power_limit_w"] != limit_w
        return {**self.outcomes, "lost": lost, "failed_attempts": self.failed_attempts}

    def are_in(self, store, turbine, cycle):
        """Whether the store has every revision begun by `cycle`, and the right limit in its last."""
        stored, contents = newest_in(store)
        return all(
            struct.pack("<i", limit_w) in contents
            if revision == stored
            else revision < stored or start > cycle
            for revision, limit_w, start in self.saved[turbine]
        )


class Verdict:
    def __init__(self, site, run, killed_s):
        self.tidal, self.units, self.run = site.tidal, site.units(), run
        site.gather_records(run)
        self.early_report = self.check_as_one_machine(killed_s)
        print("As a site, to the end:", file=sys.stderr)
        self.report = self.check()
        subprocess.run([self.tidal, "export", run], check=True, stdout=sys.stderr)
        self.events = collections.defaultdict(list)
        for event in rows_of(run / "events.csv"):
            self.events[event["turbine"]].append(event)

    def check(self):
        (self.run / "report.json").unlink(missing_ok=True)
        subprocess.run([self.tidal, "check", self.run], stdout=sys.stderr)
        return json.loads((self.run / "report.json").read_text())

    def check_as_one_machine(self, killed_s):
        """A site is excused its clocks and its restarts. These machines share a clock and lose no
        record until the kill, so up to then they must also pass as `tidal up` would. After it the
        checker still judges what needs no complete record, such as P5."""
        info = json.loads((self.run / "run.json").read_text())
        until_ns = round(1e9 * (killed_s - RECORDS_LOST_BY_A_KILL_S)) if killed_s else None
        as_one = info | {"kind": "service", "judged_until": until_ns}
        (self.run / "run.json").write_text(json.dumps(as_one))
        print("As one machine, until a host was killed:", file=sys.stderr)
        try:
            return self.check()
        finally:
            (self.run / "run.json").write_text(json.dumps(info))

    def promises(self):
        reports = self.early_report, self.report
        tallies = [tally for report in reports for tally in report["promises"].values()]
        return {
            "promises_broken": sum(tally["broken"] for tally in tallies),
            "promises_not_judged_in_full": [
                name
                for name, tally in self.report["promises"].items()
                if tally.get("verdict") not in ("held", "broken")
            ],
            "missing_evidence": self.report["missing_evidence"]
            + [
                f"{name} before the kill"
                for name in ("P1", "P2", "P5")
                if not self.early_report["promises"][name]["checked"]
            ],
        }

    def commanded(self, first, end):
        """How many turbine-cycles had a command. Unlike a gap, this needs no later sample."""
        with (self.run / "commands.csv").open() as table:
            cycles = (line.split(",", 2)[1] for line in table if ",control,1," in line)
            return sum(first <= int(cycle) < end for cycle in cycles)

    def gaps(self, first, end, work, stalls):
        """Each run of missed cycles, with all that might explain it."""
        gaps = list(rows_of(self.run / "gaps.csv"))
        begun = collections.defaultdict(set)
        for gap in gaps:
            begun[gap["turbine"]].add(gap["from_cycle"])
        hashes = self.hashes_of(begun)
        for gap in gaps:
            turbine = gap["turbine"]
            cycles = range(max(gap["from_cycle"], first), min(gap["to_cycle"] + 1, end))
            if not cycles:
                continue
            hosts = self.units[turbine]
            in_hand = [each for each in work if each.first <= cycles[-1] and cycles[0] <= each.last]
            yield {
                "turbine": turbine,
                "hosts": hosts,
                "cycle": cycles[0],
                "missed": len(cycles),
                "work": [each.what for each in in_hand],
                "on_its_hosts": any(each.host in hosts for each in in_hand),
                "plant_late": bool(gap["plant_late"]),
                "stalls_ms": stalls_during(gap, hosts, stalls),
                "decided_on": [
                    hosts[n] for n, own in enumerate(hashes[turbine]) if cycles[0] in own
                ],
                "events": events_around(cycles[0], self.events[turbine], hosts),
            }

    def admissions(self, replacement, setpoints):
        """How many units had a replica on the dead host, and how many of them pass each test."""
        seats = {
turbine: hosts.index(replacement.host)
            for turbine, hosts in enumerate(self.units)
            if replacement.host in hosts
        }
        hashes = self.hashes_of(dict.fromkeys(seats, range(replacement.killed, sys.maxsize)))
        counts = {
  "units" : len(seats), "admitted_by_both" : 0, "setpoints_on_disk" : 0}
        for turbine, seat in seats.items():
            if life := new_life(self.events[turbine], seat, replacement.killed):
                store = replacement.stores[turbine, seat]
                counts["admitted_by_both"] += is_sponsored(hashes[turbine], seat, *life)
                counts["setpoints_on_disk"] += setpoints.are_in(store, turbine, life[1])
        return counts

    def hashes_of(self, cycles_by_turbine):
        """By turbine, seat and cycle. The table has millions of rows, so few are parsed in full."""
        hashes = {
turbine: ({}, {}, {}) for turbine in cycles_by_turbine}
        wanted = set(map(str, cycles_by_turbine))
        with (self.run / "hashes.csv").open() as table:
            rows = csv.reader(line for line in table if line.partition(",")[0] in wanted)
            for turbine, cycle, seat, value, _ in rows:
                if int(cycle) in cycles_by_turbine[int(turbine)]:
                    hashes[int(turbine)][int(seat)][int(cycle)] = value
        return hashes


def events_around(cycle, events, hosts):
    """Like "-2:host 7:unsure", for two cycles earlier."""
    return [
        f"{event['cycle'] - cycle:+}:host {hosts[event['replica']]}:{event['event']}"
        for event in sorted(events, key=lambda event: event["cycle"])
        if abs(event["cycle"] - cycle) <= CYCLES_AROUND_A_GAP and event["replica"] < len(hosts)
    ]


def stalls_during(gap, hosts, stalls):
    """The longest that the witness saw on the cores of the plant, and of each of these hosts."""
    cores = {"plant": cores_for("plant", 0)} | {
host: cores_for("host", host) for host in hosts}
    longest = {}
    for machine, own in cores.items():
        for began_s, ended_s in (stall for core in own for stall in stalls[core]):
            if began_s < gap["until_us"] / 1e6 and gap["from_us"] / 1e6 < ended_s:
                longest[machine] = max(longest.get(machine, 0), round(1e3 * (ended_s - began_s), 1))
    return longest


def new_life(events, seat, killed):
    """The cycles in which the newcomer started and was admitted. None if it was not, or if another
    replica started too: then the unit may have formed anew, and not have admitted anyone."""
    since = [event for event in events if event["cycle"] >= killed]
    births = [event for event in since if event["event"] in ("started", "corrupt")]
    admissions = [event for event in since if event["event"] == "admitted"]
    if (
        not [each["replica"] for each in births]
        == [each["replica"] for each in admissions]
        == [seat]
    ):
        return None
    return births[0]["cycle"], admissions[0]["cycle"]


def is_sponsored(hashes, seat, started, admitted):
    """Both survivors decided a cycle in which the newcomer was waiting, and it decided none. From
    its admission on it shares their hashes, which cover the membership and the setpoints."""
    own, waiting = hashes[seat], range(started, admitted)
    after = [cycle for cycle in range(admitted, admitted + CYCLES_COMPARED) if cycle in own]

    def sponsors(survivor):
        agreed = [survivor[cycle] == own[cycle] for cycle in after if cycle in survivor]
        return any(cycle in survivor for cycle in waiting) and bool(agreed) and all(agreed)

    survivors = hashes[:seat] + hashes[seat + 1 :]
    return not any(cycle in own for cycle in waiting) and all(map(sponsors, survivors))
