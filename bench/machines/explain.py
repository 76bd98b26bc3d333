#!/usr/bin/env python3
"""Says which stalls the detectors saw at each long gap and stop of a run on separate machines.

A cycle needs the plant and two replicas. It was held up if, whichever two live ones are chosen,
their machines, the plant's or the links between them were held up for half of it. A gap is put down
to the first of these that fits the three cycles which made it too long:

  clock                    a replica's clock became unsynchronized
  core, ordinary, network  a cycle was held up, and half of that time by a stall of this kind
  nothing seen
"""

import argparse
import bisect
import collections
import csv
import itertools
import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests/system"))
from judge.verdict import PROMISED_GAP, SHORTEST_LEAP_US

Stall = collections.namedtuple("Stall", "from_us until_us kind machines")
Gap = collections.namedtuple("Gap", "first turbine stopped")
CAUSES = "core", "ordinary", "network"  # a stall of one kind also shows as the kinds after it
SHORTEST_ABSENCE_US = 1_000_000  # a replica away for longer is taken for dead, paused or cut off


def machines_of(unit):
    """By replica index. The turbine's machine is the last."""
    return [node["address"].partition(":")[0] for node in (*unit["replicas"], unit)]


def rows_of(table, *columns):
    with table.open() as file:
        reader = csv.reader(file)
        places = list(map(next(reader).index, columns))
        for row in reader:
            yield [int(row[at]) if row[at].isdigit() else row[at] for at in places]


def json_lines(path):
    return list(map(json.loads, path.read_text().splitlines()))


def read_gaps(run):
    last = {}
    columns = "turbine", "cycle", "kind", "accepted"
    for turbine, cycle, kind, accepted in rows_of(run / "commands.csv", *columns):
        if accepted:
            stopped = kind != "control"
            before, last[turbine] = last.get(turbine), None if stopped else cycle
            if before and (stopped or cycle - before - 1 > PROMISED_GAP):
                yield Gap(before + 1, turbine, stopped)


def read_absences(run):
    """The cycles in which a replica decided nothing, or, if only its sends were lost, was absent."""
    last = {}
    for turbine, replica, cycle in rows_of(run / "hashes.csv", "turbine", "replica", "cycle"):
        yield turbine, replica, range(last.get((turbine, replica), cycle) + 1, cycle)
        last[turbine, replica] = cycle
    since = {}
    events = rows_of(run / "events.csv", "cycle", "turbine", "replica", "event")
    for cycle, turbine, replica, event in sorted(events):
        if event == "absent":
            since[turbine, replica] = cycle
        elif event == "present":
            yield turbine, replica, range(since.pop((turbine, replica), cycle), cycle)


def covered_us(stalls, from_us, until_us):
    total_us = 0
    for each in sorted(stalls):
        end_us = min(each.until_us, until_us)
        total_us += max(end_us - max(each.from_us, from_us), 0)
        from_us = max(from_us, end_us)
    return total_us


class Evidence:
    def __init__(self, run):
        plan = json.loads((run / "plan.json").read_text())
        self.units, self.cycle_us = plan["units"], plan["cycle_us"]
        self.notes = {machine: json_lines(run / f"{machine}.jsonl") for machine in self.machines()}
        self.stalls = list(self.stalls_in_array_time(run))
        self.absences = [
            (turbine, replica, cycles)
            for turbine, replica, cycles in read_absences(run)
            if SHORTEST_ABSENCE_US < len(cycles) * self.cycle_us < SHORTEST_LEAP_US
        ]
        events = rows_of(run / "events.csv", "turbine", "cycle", "event")
        self.unsynchronized = {(turbine, cycle) for turbine, cycle, it in events if it == "unsure"}

    def machines(self):
        return sorted({machine for unit in self.units for machine in machines_of(unit)})

    def stalls_in_array_time(self, run):
        """Converts each machine's times by the clocks of the nodes on that machine."""
        clocks = collections.defaultdict(dict)
        columns = "turbine", "replica", "machine_us", "array_us"
        for turbine, replica, machine_us, array_us in rows_of(run / "clocks.csv", *columns):
            clocks[machines_of(self.units[turbine])[replica]][machine_us] = array_us - machine_us
        for machine, offsets in clocks.items():
            times = sorted(offsets)
            for note in (note for note in self.notes[machine] if note.get("kind") in CAUSES):
                from_us, until_us = 1e6 * note["from_s"], 1e6 * note["until_s"]
                offset = offsets[times[max(bisect.bisect(times, from_us) - 1, 0)]]
                ends = {machine, note.get("peer", machine)}
                yield Stall(from_us + offset, until_us + offset, note["kind"], ends)

    def live_hosts(self, turbine, cycle):
        away = {
            replica
            for unit, replica, cycles in self.absences
            if unit == turbine and cycle in cycles
        }
        hosts = machines_of(self.units[turbine])[:-1]
        return [host for replica, host in enumerate(hosts) if replica not in away]

    def held_up_by(self, turbine, cycle):
        """The kind of stall, for the pair of replicas that was held up least; or None."""
        unit = self.units[turbine]
        from_us = cycle * self.cycle_us + unit["phase_us"]
        span = from_us, from_us + self.cycle_us
        during = [it for it in self.stalls if it.from_us < span[1] and it.until_us > span[0]]
        pairs = itertools.combinations(self.live_hosts(turbine, cycle), 2)
        needs = ({*pair, machines_of(unit)[-1]} for pair in pairs)
        in_the_way = ([it for it in during if it.machines <= needed] for needed in needs)
        least = min(in_the_way, key=lambda stalls: covered_us(stalls, *span), default=[])
        if (held_us := covered_us(least, *span)) < self.cycle_us / 2:
            return None
        for kind in CAUSES[:-1]:
            if covered_us([it for it in least if it.kind == kind], *span) >= held_us / 2:
                return kind
        return CAUSES[-1]

    def cause_of(self, gap):
        cycles = range(gap.first, gap.first + PROMISED_GAP + 1)
        if any((gap.turbine, cycle) in self.unsynchronized for cycle in cycles):
            return "clock"
        kinds = {self.held_up_by(gap.turbine, cycle) for cycle in cycles}
        return next((kind for kind in CAUSES if kind in kinds), "nothing seen")


def describe_machine(notes):
    counts = [note for note in notes if "round_trips_us" in note]
    trips_us = sorted(
        int(us) for note in counts for us in collections.Counter(note["round_trips_us"]).elements()
    )
    longest_ms = collections.Counter()
    for note in (note for note in notes if "kind" in note):
        length_ms = round(1e3 * (note["until_s"] - note["from_s"]))
        longest_ms[note["kind"]] = max(longest_ms[note["kind"]], length_ms)
    stolen_s, span_s = (counts[-1][key] - counts[0][key] for key in ("stolen_s", "at_s"))
    return {
        "round_trip_us": {f"p{at}": trips_us[len(trips_us) * at // 100] for at in (50, 99)},
        "stolen_cores": round(stolen_s / span_s, 2),
        "longest_ms": longest_ms,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("run", type=Path, help="has the CSV files, plan.json and IP.jsonl")
    run = parser.parse_args().run

    evidence = Evidence(run)
    for machine, notes in evidence.notes.items():
        print(json.dumps({"machine": machine} | describe_machine(notes)))
    causes = collections.Counter()
    for gap in sorted(read_gaps(run)):
        causes[cause := evidence.cause_of(gap)] += 1
        live = evidence.live_hosts(gap.turbine, gap.first)
        print(json.dumps(gap._asdict() | {"cause": cause, "live_hosts": live}))
    print(json.dumps({"causes": causes}))


if __name__ == "__main__":
    main()
