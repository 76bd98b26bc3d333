"""Builds each turbine's history from the clients' record and the CSV files of `tidal export`.

The checks work on that history alone. In it every time is a cycle of that turbine, with a fraction.
"""

import bisect
import csv
import json
import math
import sys
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from itertools import pairwise, zip_longest

from harness.client import NO_ANSWER, NOT_SENT
from harness.stalls import STALL_S
from judge.spans import Spans

CYCLE_S = 0.01
BUCKET_S = 0.5
LOST_LIMIT = 200  # cycles after its fault for which a replica may count as lost
LONGEST_LIFETIME_CYCLES = 50  # of a request that names no expiry, past its answer
SHORTEST_LIFETIME_CYCLES = 25  # of such a request, past its sending
HOLD_SEEN_CYCLES = 100  # within which some reading shows a hold
HEAVY_STEAL_PERCENT = 5  # a quiet virtual machine shows up to 2
UNSEEN_SPELL_S = 0.5  # steal is counted in ticks, so the record shows only a part of a spell
STATUS_PATHS = ("/status", "/turbines", "/parameters", "stream", "modbus")
INVALID = 0x8000  # in a Modbus register
CONDITIONS = ["stale", "silent", "no_majority", "stopped", "waiting", "commanded"]

# From the CSV files.
Command = namedtuple("Command", "cycle arrival epoch replica kind accepted reason pitch revision")
Hash = namedtuple("Hash", "cycle replica hash revision")
Event = namedtuple("Event", "cycle replica name")
Gap = namedtuple("Gap", "first last from_s until_s plant_late")
Move = namedtuple("Move", "cycle replica old new")
# From the clients. `seen` is a request's `if_revision`, and `knew` when its `known_stops` were read.
Answer = namedtuple("Answer", "outcome revision start got")
# A stop may be taken without its other values from the cycle `splits_from` on. Those that its answer
# says were not taken are `left_out`, each with the reason, and are not in `change`.
Request = namedtuple(
    "Request",
    "name change sent expiry answers seen knew splits_from left_out",
    defaults=[None, None, math.inf, {}],
)
ReportedValues = namedtuple("ReportedValues", "source revision values sent got")
Reading = namedtuple("Reading", "sent got row incarnation sent_s got_s")
# From the fault injector and the stall detector. A stall's node is a replica index or "plant".
Fault = namedtuple("Fault", "name replicas kills begin held released end healed dead", defaults=[None])
Stall = namedtuple("Stall", "begin end node host", defaults=[None])

ANY_FAULT = Fault("not on record", {0, 1, 2}, True, -math.inf, None, None, math.inf, math.inf)


@dataclass
class Turbine:
    number: int
    was_added: bool = False  # by `tidal grow`, and so born stopped
    restart: object = None  # a judge.restarts.Policy, if the site has one
    commands: list = field(default_factory=list)
    hashes: list = field(default_factory=list)
    unconfirmed: list = field(default_factory=list)  # hashes that were computed, and no more
    seconders: dict = field(default_factory=dict)  # by cycle, whose vote matched the leader's
    events: list = field(default_factory=list)
    requests: list = field(default_factory=list)
    readings: list = field(default_factory=list)
    reported: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    plant_faults: list = field(default_factory=list)
    plant_sleeps: list = field(default_factory=list)  # while the test kept the plant paused
    plant_kills: list = field(default_factory=list)
    evacuated_kills: list = field(default_factory=list)  # the replica that had just left, and when
    stalls: Spans = Spans()
    withheld: Spans = Spans()  # as stalls, but they excuse nothing; see `add_stalls`
    late: Spans = Spans()  # runs of cycles whose sample was late or absent
    gaps: list = field(default_factory=list)
    planned: list = field(default_factory=list)  # (name, begin, end) of each piece of planned work
    boots: list = field(default_factory=list)  # the first and last cycle on record, for each boot
    horizons: list = field(default_factory=list)  # for each of those boots


def csv_rows(path, turbines):
    """The rows of these turbines. Other rows are not even parsed."""
    wanted = set(map(str, turbines))
    with open(path, newline="") as file:
        yield from csv.reader(line for line in file if line[: line.find(",")] in wanted)


def add_exports(turbines, folder, horizon):
    """Adds the CSV files of one boot."""
    firsts = [len(turbine.commands) for turbine in turbines.values()]
    for row in csv_rows(folder / "commands.csv", turbines):
        numbers, kind, accepted = map(int, row[1:5]), sys.intern(row[5]), row[6] == "1"
        command = Command(*numbers, kind, accepted, sys.intern(row[7]), float(row[8]), int(row[10]))
        turbines[int(row[0])].commands.append(command)
    for number, cycle, replica in csv_rows(folder / "seconders.csv", turbines):
        turbines[int(number)].seconders[int(cycle)] = int(replica)
    for table in "hashes", "unconfirmed":
        for number, cycle, replica, digest, revision in csv_rows(folder / f"{table}.csv", turbines):
            row = Hash(int(cycle), int(replica), digest, int(revision))
            getattr(turbines[int(number)], table).append(row)
    for number, cycle, replica, name in csv_rows(folder / "events.csv", turbines):
        turbines[int(number)].events.append(Event(int(cycle), int(replica), name))
    late = defaultdict(list)
    for number, first, last in csv_rows(folder / "late_samples.csv", turbines):
        late[int(number)].append((int(first), int(last)))
    for number, runs in late.items():
        turbines[number].late = Spans([*turbines[number].late, *runs])
    for row in csv_rows(folder / "gaps.csv", turbines):
        number, first, last, from_us, until_us, plant_late = map(int, row)
        turbines[number].gaps.append(Gap(first, last, from_us / 1e6, until_us / 1e6, plant_late))
    for turbine, first in zip(turbines.values(), firsts):
        if first < len(turbine.commands):
            turbine.boots.append((turbine.commands[first].arrival, turbine.commands[-1].arrival))
            turbine.horizons.append(horizon)


class CycleClock:
    """Converts the clients' time into a turbine's cycle.

    Any delay makes a gateway's cycle look too low, so the highest offset seen nearby is the best.
    An answer that took over a cycle is left out, as it may be the only one in its half second.
    """

    def __init__(self, readings):
        self._offsets = {}
        for reading in readings:
            cycles = json.loads(reading["text"])["cycles"] if reading["path"] == "/cycles" else []
            if any(cycles) and reading["got"] - reading["sent"] < CYCLE_S:
                offsets = [cycle - reading["got"] / CYCLE_S for cycle in cycles]
                middle = (reading["got"] // BUCKET_S + 0.5) * BUCKET_S
                pairs = zip_longest(offsets, self._offsets.get(middle, []), fillvalue=-math.inf)
                self._offsets[middle] = list(map(max, pairs))
        self._times = sorted(self._offsets)

    def cycle_of_power_cut(self, turbine, time):
        """Cycle numbers leap at the next boot, so only earlier readings can date the cut."""
        earlier = [at for at in self._times if at + BUCKET_S / 2 <= time][-1]
        return self.cycle(turbine, earlier) + (time - earlier) / CYCLE_S

    def cycle(self, turbine, time):
        """The cycle with its fraction, accurate to about one cycle."""
        if time is None:
            return None
        place = bisect.bisect(self._times, time)
        nearest = min(self._times[max(0, place - 1) : place + 1], key=lambda at: abs(at - time))
        offsets = self._offsets[nearest]  # a turbine not yet added takes the last one's
        return time / CYCLE_S + offsets[min(turbine, len(offsets) - 1)] + 0.5


class ElapsedClock:
    """For a run whose faults are not on record, and whose cycle may have any length. It keeps times
    in order but dates nothing, so only the checks in verdict.BY_CYCLE_NUMBER apply."""

    def cycle(self, _, time):
        return time and time / CYCLE_S


def flat(values):
    """Puts the parameters beside the setpoints."""
    others = {name: value for name, value in values.items() if name != "parameters"}
    return others | values.get("parameters", {})


def add_reported_values(turbine, result, sent, got):
    if "previous" in result:
        before = result["revision"] - 1
        turbine.reported.append(
            ReportedValues("previous", before, flat(result["previous"]), sent, got)
        )
    for source, values in (("current", result.get("current")), ("parameters", result)):
        if values and "revision" in values and "outcome" not in values:
            turbine.reported.append(
                ReportedValues(source, values["revision"], flat(values), sent, got)
            )


def may_have_cold_started(turbine, first, last):
    """A cold start may drop a revision that no client was told of, and reuse its number."""
    return any(
        fault.kills and len(fault.replicas) > 1 and first <= fault.healed and fault.begin <= last
        for fault in turbine.faults
    )


def may_have_been_held(turbine, first, last):
    """The hold of a cold start may be too short for any reading."""
    return may_have_cold_started(turbine, first, last) or any(
        first - HOLD_SEEN_CYCLES <= reading.got and reading.sent <= last + HOLD_SEEN_CYCLES
        for reading in turbine.readings
        if reading.row.get("awaits_locks")
    )


def took_only_the_stop(request, result, turbine, span):
    """The limits beside a stop may be left out only in a hold, or after a first attempt has ended."""
    if request["change"].get("run", True) or result["outcome"] != "saved" or "reason" not in result:
        return False
    if result["reason"] == "locked":
        return may_have_been_held(turbine, *span)
    sent = sum(attempt["status"] != NOT_SENT for attempt in request["attempts"])
    return result["reason"] == "expired" and ("reissued" in result or sent > 1)


def add_key_claim(turbines, clock, request, attempts):
    """A gateway that is alone claims a key at the lowest turbine, by a revision that changes nothing.
    That can have happened only if an answer says so, or if the first attempt's outcome is unknown."""
    if not request.get("key") or request["change"] == {"run": False}:
        return
    answers = [json.loads(attempt["text"] or "{}") for attempt in attempts]
    named = [answer["key_claim"]["turbine"] for answer in answers if "key_claim" in answer]
    arbiter = min(named, default=0)
    is_unknown = any(attempt["status"] in (NO_ANSWER, 503, 504) for attempt in attempts)
    is_elsewhere = arbiter not in turbines  # each judge has only some of the turbines
    if is_elsewhere or request["body"]["turbines"] == [arbiter] or not (named or is_unknown):
        return
    sent = clock.cycle(arbiter, min(attempt["sent"] for attempt in attempts))
    got = clock.cycle(arbiter, max(attempt["got"] for attempt in attempts))
    unknown = [Answer("unknown", None, None, got)]
    claim = Request(f"the claim of {request['key']}", {}, sent, got + LONGEST_LIFETIME_CYCLES, unknown)
    turbines[arbiter].requests.append(claim)


def add_request(turbines, clock, request):
    body = request["body"]
    attempts = [attempt for attempt in request["attempts"] if attempt["status"] != NOT_SENT]
    if not attempts:
        return
    sent = min(attempt["sent"] for attempt in attempts)
    add_key_claim(turbines, clock, request, attempts)
    answers, left_out = defaultdict(list), defaultdict(dict)
    for attempt in attempts:
        results = json.loads(attempt["text"] or "{}").get("results")
        outcome = "refused" if 400 <= attempt["status"] < 500 else "unknown"
        for result in results or [{"turbine": n, "outcome": outcome} for n in body["turbines"]]:
            if result["turbine"] not in turbines:
                continue
            fields = result["outcome"], result.get("revision"), result.get("start_cycle")
            got = clock.cycle(result["turbine"], attempt["got"])
            span = clock.cycle(result["turbine"], sent), got
            if took_only_the_stop(request, result, turbines[result["turbine"]], span):
                others = request["change"].items() - {("run", False)}
                left_out[result["turbine"]] = {name: (it, result["reason"]) for name, it in others}
            answers[result["turbine"]].append(Answer(*fields, got))
            asked = clock.cycle(result["turbine"], attempt["sent"])
            add_reported_values(turbines[result["turbine"]], result, asked, got)
    name = body.get("id") or request.get("key") or request["path"].lstrip("/")
    for place, number in enumerate(body["turbines"]):
        if number not in turbines:
            continue
        cycle = clock.cycle(number, sent)
        gots = [answer.got for answer in answers[number]]
        last = max(gots) if request.get("key") else gots[0]  # any attempt may have applied it
        expiry = body["expires_cycle"][place] if "id" in body else last + LONGEST_LIFETIME_CYCLES
        seen, knew = body.get("if_revision"), clock.cycle(number, request.get("knew"))
        splits_from = min(expiry, cycle + SHORTEST_LIFETIME_CYCLES)
        is_unanswered = any(attempt["status"] == NO_ANSWER for attempt in attempts)
        if request["change"].get("run", True):
            splits_from = math.inf
        elif is_unanswered or may_have_been_held(turbines[number], cycle, max(gots)):
            splits_from = cycle
        change = {key: it for key, it in request["change"].items() if key not in left_out[number]}
        times = cycle, expiry, answers[number], seen, knew, splits_from
        turbines[number].requests.append(Request(name, change, *times, left_out[number]))


def gateway_incarnation(reading, faults):
    """Identifies the process that answered. None if it was being killed at the time."""
    node = ["gateway", reading["gateway"]]
    kills = [one for one in faults if one["kills"] and node in one["nodes"]]
    kills += [one for one in faults if one["name"] == "power cut"]
    begun = sum(kill["begin"] < reading["got"] for kill in kills)
    return (*node, begun) if begun == sum(kill["end"] < reading["sent"] for kill in kills) else None


def rows_of_frame(frame):
    """A frame of the stream, as the status would show it."""
    columns = frame["turbines"]
    stops = {stop["turbine"]: {"stop": stop} for stop in frame["stops"]}
    for turbine, cells in enumerate(zip(*columns.values())):
        row = {name: cell for name, cell in zip(columns, cells) if cell is not None}
        yield row | {"turbine": turbine} | stops.get(turbine, {})


def row_of_block(turbine, registers):
    row = {"turbine": turbine, "condition": CONDITIONS[registers[2]], "good": registers[0] == 1}
    row["whole_replicas"] = registers[10]
    if registers[1] != INVALID:
        row["age_ms"] = registers[1]
    if registers[11] != INVALID:
        row["revision"] = registers[11]
    if registers[4] != INVALID:
        row |= {"power_w": registers[4], "sampled": registers[12] << 16 | registers[13]}
    return row


def rows_of(reading):
    answer = json.loads(reading["text"])
    match reading["path"]:
        case "/status" | "/parameters":
            return answer["turbines"]
        case "stream":
            return list(rows_of_frame(answer))
        case "modbus":
            return [row_of_block(**answer)]
    return [answer]


def add_reading(turbines, clock, reading, incarnation):
    """Readings of one `incarnation` are checked for their order. The stream counts as one of its
    own, and Modbus as none, since it does not show the generation."""
    special = {"stream": incarnation and (*incarnation, "stream"), "modbus": None}
    incarnation = special.get(reading["path"], incarnation)
    for row in (row for row in rows_of(reading) if row["turbine"] in turbines):
        turbine = turbines[row["turbine"]]
        times = (clock.cycle(turbine.number, reading[key]) for key in ("sent", "got"))
        if reading["path"] == "/parameters":
            add_reported_values(turbine, row, *times)
        else:
            turbine.readings.append(
                Reading(*times, row, incarnation, reading["sent"], reading["got"])
            )


def stalls_of(placements, stalls):
    """A stall that began under a node counts until the node was seen on another core. A stall that
    the node moved into counts only while it was seen there, and only if that is over STALL_S."""
    for (first, last, cores), (gone, *_) in pairwise([*placements, [math.inf]]):
        for of_core in (stalls[str(core)] for core in cores):
            low, high = (bisect.bisect(of_core, [time]) for time in (first, gone))
            yield from ((begin, min(end, gone)) for begin, end in of_core[low:high])
            if low and (end := min(of_core[low - 1][1], last)) - first >= STALL_S:
                yield first, end


def place_stall(gap_ends, begin, end):
    """A stall matters only beside a gap, and there the plant's log dates the cycles exactly."""
    place = bisect.bisect(gap_ends, (begin,))
    around = gap_ends[max(0, place - 1) : place + 1]
    time, cycle = min(around, key=lambda at: abs(at[0] - begin), default=(0, -math.inf))
    return cycle + (begin - time) / CYCLE_S, cycle + (end - time) / CYCLE_S


def add_faults(turbine, clock, record):
    number = turbine.number
    for fault in record["faults"]:
        replicas = {node[2] for node in fault["nodes"] if node[:2] == ["turbine", number]}
        if ["plant", 0] in fault["nodes"]:
            begin, healed = (clock.cycle(number, fault[key]) for key in ("begin", "healed"))
            turbine.plant_faults.append((begin, healed))
            for sleep in fault.get("sleeps", [(fault["begin"], fault["healed"])]):
                turbine.plant_sleeps.append([clock.cycle(number, time) for time in sleep])
            turbine.plant_kills += [(begin, healed)] * fault["kills"]
        if replicas:
            times = [clock.cycle(number, fault.get(key)) for key in Fault._fields[3:]]
            if fault["name"] == "power cut":
                times[0] = clock.cycle_of_power_cut(number, fault["begin"])
            turbine.faults.append(Fault(fault["name"], replicas, fault["kills"], *times))
    for kill in record.get("evacuated_kills", []):
        for node in kill["nodes"]:
            if node[:2] == ["turbine", number]:
                turbine.evacuated_kills.append((node[2], clock.cycle(number, kill["begin"])))
    for work in record["planned"]:
        span = (clock.cycle(number, work[key]) for key in ("begin", "end"))
        turbine.planned.append((work["name"], *span))


def add_stalls(turbine, record):
    """Under heavy steal, cores also slow down in ways that no record shows. So a cycle is
    *withheld* if it comes soon after a stall or steal time on a core of the turbine's own nodes."""
    is_heavy = record.get("steal_percent", 0) >= HEAVY_STEAL_PERCENT
    stalls, withheld = [], []
    gap_ends = sorted(
        at for gap in turbine.gaps for at in [(gap.from_s, gap.first), (gap.until_s, gap.last + 1)]
    )
    for node, placements in record.get("cores", []):
        if node[0] == "plant" or node[:2] == ["turbine", turbine.number]:
            who = "plant" if node[0] == "plant" else node[2]
            for begin, end in stalls_of(placements, record["stalls"]):
                stalls.append(Stall(*place_stall(gap_ends, begin, end), who, node[-1]))
            for seen in ("stalls", "steals") if is_heavy else ():
                for begin, end in stalls_of(placements, record[seen]):
                    withheld.append(place_stall(gap_ends, begin - CYCLE_S, end + UNSEEN_SPELL_S))
    turbine.stalls, turbine.withheld = Spans(stalls), Spans(withheld)


def add_moves(turbine, boots):
    """A move counts as a restart of its replica. Only stalls on its host of the time excuse it."""
    rows = (row for boot in boots for row in csv_rows(boot / "moves.csv", [turbine.number]))
    moves = [Move(*map(int, row[1:])) for row in rows]
    reintegrations = [event for event in turbine.events if event.name == "whole"]
    for cycle, replica, *_ in moves:
        healed = min(within(reintegrations, replica, cycle - 1, cycle + LOST_LIMIT) or [cycle])
        turbine.faults.append(Fault("move", {replica}, True, cycle, None, None, cycle, healed))

    def is_on_current_host(stall):
        own = [move for move in moves if move.replica == stall.node]
        hosts = [move.old for move in own[:1]] + [it.new for it in own if it.cycle <= stall.begin]
        return not hosts or hosts[-1] == stall.host

    turbine.stalls = Spans(filter(is_on_current_host, turbine.stalls))


def within(rows, replica, first, last):
    """The cycles of this replica's rows that lie strictly between `first` and `last`."""
    return [row.cycle for row in rows if row.replica == replica and first < row.cycle < last]


def answered_readings(record):
    answered = (reading for reading in record["readings"] if reading["status"] == 200)
    return sorted(answered, key=lambda reading: reading["got"])


def gather(record, boots, numbers):
    """The histories of these turbines. `boots` are the folders that have the CSV files."""
    first_added = record.get("first_added", math.inf)
    turbines = {number: Turbine(number, number >= first_added) for number in numbers}
    readings, faults = answered_readings(record), record.get("faults")
    clock = ElapsedClock() if faults is None else CycleClock(readings)
    for folder, horizon in zip(boots, record.get("horizons", [None] * len(boots)), strict=True):
        add_exports(turbines, folder, horizon)
    for reading in readings:
        if reading["path"].startswith(STATUS_PATHS):
            add_reading(turbines, clock, reading, gateway_incarnation(reading, faults or []))
    for turbine in turbines.values():
        add_stalls(turbine, record)
        if faults is None:
            turbine.faults = [ANY_FAULT]
        else:
            add_faults(turbine, clock, record)
        if record.get("expects_moves"):  # in any other run, a move excuses nothing
            add_moves(turbine, boots)
    for request in record["requests"]:
        add_request(turbines, clock, request)
    return list(turbines.values())
