"""Sorts the audit's own record and the exported CSV files by turbine, with times as cycles."""

import bisect
import csv
import json
import math
import sys
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from itertools import zip_longest

from clients import NOT_SENT
from feeds import row_of_block, rows_of_frame
from whereabouts import stalls_of

CYCLE_S = 0.01
BUCKET_S = 0.5
LONGEST_LIFE_CYCLES = 50  # of a request that names no expiry, past its answer
STATUS_PATHS = ("/status", "/turbines", "/parameters", "stream", "modbus")

Command = namedtuple("Command", "cycle arrival epoch replica kind accepted reason pitch revision")
Hash = namedtuple("Hash", "cycle replica hash revision")
Event = namedtuple("Event", "cycle replica name")
Answer = namedtuple("Answer", "outcome revision start got")
Request = namedtuple("Request", "name change sent expiry answers seen knew", defaults=[None, None])
Claim = namedtuple("Claim", "source revision values sent got")
Reading = namedtuple("Reading", "sent got row life sent_s got_s")
Fault = namedtuple("Fault", "name seats kills begin held released end healed")
Stall = namedtuple("Stall", "node begin end host", defaults=[None])


@dataclass
class Turbine:
    number: int
    commands: list = field(default_factory=list)
    hashes: list = field(default_factory=list)
    events: list = field(default_factory=list)
    requests: list = field(default_factory=list)
    readings: list = field(default_factory=list)
    claims: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    plant_faults: list = field(default_factory=list)
    plant_sleeps: list = field(default_factory=list)  # when the audit let it open no cycle
    plant_kills: list = field(default_factory=list)
    stalls: list = field(default_factory=list)
    late: list = field(default_factory=list)  # runs of cycles whose sample was late or absent
    gap_ends: list = field(default_factory=list)  # (time, cycle) for both ends of each gap
    lives: list = field(default_factory=list)  # the first and last cycle on record, for each `up`
    horizons: list = field(default_factory=list)  # for each of those lives


def csv_rows(path, turbines):
    """Those of these turbines. The others are not even parsed."""
    wanted = set(map(str, turbines))
    with open(path, newline="") as file:
        yield from csv.reader(line for line in file if line[: line.find(",")] in wanted)


def add_exports(turbines, folder, horizon):
    """Adds the CSV files of one run."""
    firsts = [len(turbine.commands) for turbine in turbines.values()]
    for row in csv_rows(folder / "commands.csv", turbines):
        numbers, kind, accepted = map(int, row[1:5]), sys.intern(row[5]), row[6] == "1"
        command = Command(*numbers, kind, accepted, sys.intern(row[7]), float(row[8]), int(row[10]))
        turbines[int(row[0])].commands.append(command)
    for number, cycle, replica, digest, revision in csv_rows(folder / "hashes.csv", turbines):
        turbines[int(number)].hashes.append(Hash(int(cycle), int(replica), digest, int(revision)))
    for number, cycle, replica, name in csv_rows(folder / "events.csv", turbines):
        turbines[int(number)].events.append(Event(int(cycle), int(replica), name))
    for number, first, last in csv_rows(folder / "late_samples.csv", turbines):
        turbines[int(number)].late.append((int(first), int(last)))
    for row in csv_rows(folder / "gaps.csv", turbines):
        number, first, last, from_us, until_us = map(int, row[:5])
        turbines[number].gap_ends += [(from_us / 1e6, first), (until_us / 1e6, last + 1)]
    for turbine, first in zip(turbines.values(), firsts):
        if first < len(turbine.commands):
            turbine.lives.append((turbine.commands[first].arrival, turbine.commands[-1].arrival))
            turbine.horizons.append(horizon)


class Calendar:
    """Turns the audit's time into a turbine's cycle.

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
        """Cycles leap at the next start, so only the readings before it can date it."""
        earlier = [at for at in self._times if at + BUCKET_S / 2 <= time][-1]
        return self.cycle(turbine, earlier) + (time - earlier) / CYCLE_S

    def cycle(self, turbine, time):
        """With its fraction; right to about a cycle."""
        if time is None:
            return None
        place = bisect.bisect(self._times, time)
        nearest = min(self._times[max(0, place - 1) : place + 1], key=lambda at: abs(at - time))
        offsets = self._offsets[nearest]  # a turbine that is yet to be added goes by the last
        return time / CYCLE_S + offsets[min(turbine, len(offsets) - 1)] + 0.5


def flat(values):
    """With parameters beside the setpoints."""
    others = {name: value for name, value in values.items() if name != "parameters"}
    return others | values.get("parameters", {})


def add_claims(turbine, result, sent, got):
    if "previous" in result:
        before = result["revision"] - 1
        turbine.claims.append(Claim("previous", before, flat(result["previous"]), sent, got))
    for source, values in (("current", result.get("current")), ("parameters", result)):
        if values and "revision" in values and "outcome" not in values:
            turbine.claims.append(Claim(source, values["revision"], flat(values), sent, got))


def add_request(turbines, calendar, request):
    body = request["body"]
    attempts = [attempt for attempt in request["attempts"] if attempt["status"] != NOT_SENT]
    if not attempts:
        return
    sent = min(attempt["sent"] for attempt in attempts)
    answers = defaultdict(list)
    for attempt in attempts:
        results = json.loads(attempt["text"] or "{}").get("results")
        outcome = "refused" if 400 <= attempt["status"] < 500 else "unknown"
        for result in results or [{"turbine": n, "outcome": outcome} for n in body["turbines"]]:
            if result["turbine"] not in turbines:
                continue
            told = result["outcome"], result.get("revision"), result.get("start_cycle")
            got = calendar.cycle(result["turbine"], attempt["got"])
            answers[result["turbine"]].append(Answer(*told, got))
            asked = calendar.cycle(result["turbine"], attempt["sent"])
            add_claims(turbines[result["turbine"]], result, asked, got)
    name = body.get("id") or request.get("key") or request["path"].lstrip("/")
    for place, number in enumerate(body["turbines"]):
        if number not in turbines:
            continue
        cycle = calendar.cycle(number, sent)
        gots = [answer.got for answer in answers[number]]
        last = max(gots) if request.get("key") else gots[0]  # any repeat of a key may be the one
        expiry = body["expires_cycle"][place] if "id" in body else last + LONGEST_LIFE_CYCLES
        seen, knew = body.get("if_revision"), calendar.cycle(number, request.get("knew"))
        entry = Request(name, request["change"], cycle, expiry, answers[number], seen, knew)
        turbines[number].requests.append(entry)


def life_of_gateway(reading, faults):
    """Which process answered, or None if it was being killed at the time."""
    node = ["gateway", reading["gateway"]]
    kills = [one for one in faults if one["kills"] and node in one["nodes"]]
    kills += [one for one in faults if one["name"] == "power cut"]
    begun = sum(kill["begin"] < reading["got"] for kill in kills)
    return (*node, begun) if begun == sum(kill["end"] < reading["sent"] for kill in kills) else None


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


def add_reading(turbines, calendar, reading, life):
    """Frames are put in order among themselves. Modbus tells no formation, so it has no order."""
    life = {"stream": life and (*life, "stream"), "modbus": None}.get(reading["path"], life)
    for row in (row for row in rows_of(reading) if row["turbine"] in turbines):
        turbine = turbines[row["turbine"]]
        times = (calendar.cycle(turbine.number, reading[key]) for key in ("sent", "got"))
        if reading["path"] == "/parameters":
            add_claims(turbine, row, *times)
        else:
            turbine.readings.append(Reading(*times, row, life, reading["sent"], reading["got"]))


def place_stall(turbine, who, begin, end):
    """A stall matters only beside a gap, and there the plant's log dates the cycles exactly."""
    time, cycle = min(turbine.gap_ends, key=lambda at: abs(at[0] - begin), default=(0, -math.inf))
    return Stall(who, cycle + (begin - time) / CYCLE_S, cycle + (end - time) / CYCLE_S)


def add_faults(turbine, calendar, record):
    number = turbine.number
    for fault in record["faults"]:
        seats = {node[2] for node in fault["nodes"] if node[:2] == ["turbine", number]}
        if ["plant", 0] in fault["nodes"]:
            begin, healed = (calendar.cycle(number, fault[key]) for key in ("begin", "healed"))
            turbine.plant_faults.append((begin, healed))
            for sleep in fault.get("sleeps", [(fault["begin"], fault["healed"])]):
                turbine.plant_sleeps.append([calendar.cycle(number, time) for time in sleep])
            turbine.plant_kills += [(begin, healed)] * fault["kills"]
        if seats:
            times = [calendar.cycle(number, fault.get(key)) for key in Fault._fields[3:]]
            if fault["name"] == "power cut":
                times[0] = calendar.cycle_of_power_cut(number, fault["begin"])
            turbine.faults.append(Fault(fault["name"], seats, fault["kills"], *times))
    for node, stays in record["cores"]:
        if node[0] == "plant" or node[:2] == ["turbine", number]:
            who = "plant" if node[0] == "plant" else node[2]
            for begin, end in stalls_of(stays, record["stalls"]):
                turbine.stalls.append(place_stall(turbine, who, begin, end)._replace(host=node[-1]))


def answered_readings(record):
    answered = (reading for reading in record["readings"] if reading["status"] == 200)
    return sorted(answered, key=lambda reading: reading["got"])


def gather(record, lives, numbers):
    turbines = {number: Turbine(number) for number in numbers}
    readings = answered_readings(record)
    calendar = Calendar(readings)
    for folder, horizon in zip(lives, record["horizons"], strict=True):
        add_exports(turbines, folder, horizon)
    for request in record["requests"]:
        add_request(turbines, calendar, request)
    for reading in readings:
        if reading["path"].startswith(STATUS_PATHS):
            add_reading(turbines, calendar, reading, life_of_gateway(reading, record["faults"]))
    for turbine in turbines.values():
        add_faults(turbine, calendar, record)
    return list(turbines.values())
