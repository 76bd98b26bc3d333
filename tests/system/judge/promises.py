"""Checks a record against PROMISES.md. It shares no code with `tidal check`.

A check yields None for each instance that holds, and (when, what) for each breach. Where a promise
rests on a disk that the run destroyed, or on a machine that stalled, the instance is not judged.
"""

import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import pairwise

from harness.async_site import outcome, results
from judge import description
from judge.promise_forgeries import FORGERIES
from judge.timeline import NEVER

STALE_S = 0.55  # 40 cycles, a report's period, and the status's own age
SHORTEST_LIFETIME_S = 0.25  # of an order that names no expiry
KILLS = "crash", "reboot", "blackout"
CHECKS = {}


def check(promise, each_turbine=True):
    def register(function):
        def over_turbines(run):
            for turbine in run.all:
                for breach in function(run, turbine):
                    yield breach and (breach[0], f"turbine {turbine.number}: {breach[1]}")

        CHECKS[function.__name__] = promise, over_turbines if each_turbine else function

    return register


def unless(holds, at, text):
    return None if holds else (at, text() if callable(text) else text)


def dated_logs(turbine):
    return [log for log in turbine.logs if not log.has_reused_cycles]


def accepted(log):
    return [command for command in log.commands if command[3] != "latched"]


def comes_again(turbine, log, cycle):
    """Whether the turbine's count began at or below that cycle after a later blackout."""
    return any(later.commands and later.commands[0][0] <= cycle for later in turbine.logs[turbine.logs.index(log) + 1 :])


def is_same_generation(turbine, formation, cycle):
    return not any(formation < other <= cycle for other in turbine.formations)


# ---- The control loop ----


@check("P1")
def one_command(run, turbine):
    for log in turbine.logs:
        for (before, _, old, *_), (cycle, arrival, epoch, *_) in pairwise(accepted(log)):
            holds = before < cycle == arrival and old <= epoch < 10 * (cycle + 2)
            yield unless(holds or log.has_reused_cycles and run.plant_losses, holds or log.time_of(cycle),
                         f"cycle {cycle} epoch {epoch} arrived in {arrival}, after cycle {before} epoch {old}")
    for first, second in pairwise(filter(None, map(accepted, turbine.logs))):
        yield unless(first[-1][0] < second[0][0] or run.plant_losses, 0, f"cycle {second[0][0]} is used again")


@check("P2")
def one_state(run, turbine):
    for log in dated_logs(turbine):
        for cycle, hashes in log.hashes.items():
            yield None if len(hashes) == 1 else (log.time_of(cycle), f"cycle {cycle} has the hashes {hashes}")


@check("P3")
def saved_is_in_force(run, turbine):
    """By the revisions in the commands that the turbine obeyed."""
    by_start = {order.start: order for order in sorted(turbine.saved, key=lambda it: -it.revision)}
    by_ack, seen, highest = sorted(turbine.saved, key=lambda order: order.acked), 0, None
    for log in dated_logs(turbine):
        for cycle, _, _, _, _, revision, _ in accepted(log):
            at = log.time_of(cycle)
            while seen < len(by_ack) and by_ack[seen].acked < at - 0.1:
                order, seen = by_ack[seen], seen + 1
                if not highest or order.revision > highest.revision or not turbine.is_comparable(highest.sent, order.acked):
                    highest = order
            if highest and turbine.is_comparable(highest.sent, at) and (cycle >= highest.start or at > highest.acked + 2):
                yield unless(revision >= highest.revision, at, lambda: f"cycle {cycle} has revision {revision} after {highest}")
            for order, should in (by_start.get(cycle), True), (by_start.get(cycle + 1), False):
                if order and order.sent - 0.1 < at < order.acked + 1 and is_same_generation(turbine, cycle - 60, cycle + 1):
                    if run.may_reuse_cycles(at, order.saved_sent) and comes_again(turbine, log, order.start):
                        continue  # the answer names a later cycle of that number
                    yield unless((revision >= order.revision) == should, at, lambda: f"cycle {cycle} has revision {revision}: {order}")


@check("P3")
def revisions_are_not_reused(run, turbine):
    highest, by_ack, seen = None, sorted(turbine.saved, key=lambda order: order.acked), 0
    for order in sorted(turbine.saved, key=lambda order: order.sent):
        while seen < len(by_ack) and by_ack[seen].acked < order.sent:
            earlier, seen = by_ack[seen], seen + 1
            if not highest or earlier.revision > highest.revision or not turbine.is_comparable(highest.sent, earlier.acked):
                highest = earlier
        if highest and turbine.is_comparable(highest.sent, order.acked):
            yield unless(order.revision > highest.revision, order.sent, lambda: f"{order} follows {highest}")
    for one, other in pairwise(sorted(turbine.saved, key=lambda order: (order.revision, order.sent))):
        if one.revision == other.revision and turbine.is_comparable(one.sent, max(one.acked, other.acked)):
            yield one.sent, f"one revision for {one} and {other}"


def gaps_with_one_failure(run, turbine, longest):
    """An instance is the start of a fault, or a gap, at which the machine did not stall."""
    def failed(at):
        seats = {node[1] for fault in run.hit(turbine.number, at, at + 0.04) for node in fault["nodes"] if node[0] == turbine.number}
        is_judged = at > run.begin and not run.hit("plant", at, at + 0.04) and not run.has_stalled(at - 0.03, at + 0.06)
        return seats if is_judged and len(seats) < 2 else None

    yield from (None for fault in run.hit(turbine.number, 0, NEVER) if failed(fault["begin"]))
    for log in dated_logs(turbine):
        for first, last, since, _ in log.gaps:
            if (seats := failed(since)) is not None:
                yield unless(last - first < longest, since, f"cycles {first} to {last} missed, with the replicas {seats or 'none'} failed")


@check("P4")
def one_failure_costs_two_cycles(run, turbine):
    return gaps_with_one_failure(run, turbine, 2)


@check("P18")
def one_failure_costs_no_cycle(run, turbine):
    """A lost network and an evacuation count as no failure, so this judges N1 and G15 too."""
    return gaps_with_one_failure(run, turbine, 0) if run.has_single_failures else []


@check("P5")
def unsynchronized_is_silent(run, turbine):
    """By each replica's own word: the true error of a clock is not on record."""
    for log in dated_logs(turbine):
        cycles = [command[0] for command in log.commands]
        for seat in range(3):
            own = [event for event in log.events if event[1] == seat and event[2] in ("sure", "unsure", "started")]
            # In the order of the record, since a wrong clock misdates its events. Only a move to another host is listed last, as a start.
            starts = [cycle for cycle, _, event in own if event == "started"]
            for (since, _, event), (until, _, then) in pairwise(own):
                if (event, then) == ("unsure", "sure") and not any(since < start < until for start in starts):
                    at = log.time_of(since)
                    steps_s = [fault["seconds"] for fault in run.hit(turbine.number, at, at + 1.1, ["jump"], seat)
                               if at - 0.02 < fault["begin"] < at - fault["seconds"] + 0.02]
                    since += round(-100 * min([0, *steps_s]))  # an oscillator that has gone back dates it that much too early
                    between = log.commands[bisect_right(cycles, since + 1) : bisect_left(cycles, until - 1)]
                    yield unless(all(one[6] != seat for one in between), log.time_of(since), f"replica {seat} commands between {since} and {until}")


@check("P6")
def two_failures_stop_it(run, turbine):
    for log in dated_logs(turbine):
        commands = accepted(log)
        times = [log.time_of(command[0]) for command in commands]
        down = [(node[1], fault) for fault in run.faults if fault.get("certain") and fault["freed"] - fault["held"] < 3.9
                for node in fault["nodes"] if node[0] == turbine.number]
        for since, until in {(max(a["held"], b["held"]), min(a["freed"], b["freed"])) for s, a in down for t, b in down if s < t}:
            has_spare = any(fault["end"] - fault["begin"] > 3.5 for fault in run.hit(turbine.number, since, until))
            if until - since > 0.07 and not has_spare:
                during = commands[bisect_left(times, since + 0.015 + run.horizon / 100) : bisect_left(times, until - 0.02)]
                yield unless(not during, since, lambda: f"cycle {during[0][0]} is commanded with two replicas down")
        for first, last, since, _ in log.gaps:
            if last - first >= 100 and since > run.begin and not run.hit("plant", since, since + 1):
                latest = first + (100 if run.has_stalled(since, since + 0.07) else 5)  # a stalled plant skips cycles
                is_stopped = any(first <= stop <= latest for stop in log.stops) or any(first <= one[0] <= first + 1 for one in log.commands)
                yield unless(is_stopped, since, f"no stop in cycles {first} to {latest}")


@check("P6")
def only_a_restart_ends_a_latched_stop(run, turbine):
    restarts = [order for order in turbine.orders if order.path == "/restart" and not order.is_refused]
    for log in dated_logs(turbine):
        cycles = [command[0] for command in accepted(log)]
        next_boot = next(filter(accepted, turbine.logs[turbine.logs.index(log) + 1 :]), None)
        for stop in log.stops:
            place = bisect_right(cycles, stop)
            ending = log if place < len(cycles) else next_boot  # a stop must outlast a blackout too
            if ending and not ending.has_reused_cycles:
                end = cycles[place] if ending is log else accepted(ending)[0][0]
                since, until = log.time_of(stop), ending.time_of(end)
                is_forgotten = any(span in run.plant_losses and since <= span[1] and span[0] <= until for span in turbine.losses)
                is_restarted = any(since - 0.1 < order.calls[-1]["got"] and order.sent < until for order in restarts)
                is_ridden_through = ending is log and end - stop <= 51
                if not is_ridden_through and not is_forgotten:
                    yield unless(is_restarted, until, f"the stop of cycle {stop} ends in {end} with no restart")


@check("P7")
def admitted_before_it_leads(run, turbine):
    for log in dated_logs(turbine):
        for seat in range(3):
            own = [event for event in log.events if event[1] == seat and event[2] in ("started", "admitted", "whole")]
            for (_, _, event), (cycle, _, then) in pairwise(own):
                if event == "started":
                    yield unless(then != "whole", log.time_of(cycle), f"replica {seat} is reintegrated in {cycle} without admission")


@check("P9")
def blocked_exactly_when_setpoints_are_lost(run, turbine):
    for episode in run.episodes:
        lost, is_forced = len(run.destroyed(episode, turbine.number)) > 1, turbine.number in episode["forced"]
        if is_forced:
            yield unless(lost, episode["end"], "blocked for lost setpoints, though it lost at most one disk")
        elif lost and not run.destroyed(episode, "plant"):
            old = [order for order in turbine.saved if order.acked < episode["begin"] - 1.5 and turbine.is_comparable(order.sent, episode["begin"] - 0.01)]
            new = [row for call, row in turbine.readings if call["sent"] > episode["end"] and call["got"] < episode["healed"] + 0.5 and row["whole_replicas"] == 3]
            if old and new and not any(run.hit(turbine.number, order.acked, episode["begin"] - 0.01) for order in old[-1:]):
                yield unless(new[-1]["revision"] >= old[-1].revision, episode["end"], lambda: f"runs from revision {new[-1]['revision']}, unforced, after {old[-1]}")


@check("P9")
def held_only_when_disks_have_gone_back(run, turbine):
    for episode in run.episodes:
        if turbine.number in episode["confirmed"]:
            yield unless(len(run.destroyed(episode, turbine.number)) > 1, episode["end"], "held for an engineer, though it lost at most one disk")


@check("P15")
def unproven_only_without_proof(run, turbine):
    """An instance is a kill of the plant that left it its memory, or an `unproven` stop."""
    kills = run.hit("plant", 0, NEVER, KILLS)
    cuts = [fault for fault in kills if fault["kind"] != "crash" or fault["disks"]]
    yield from (None for fault in kills if fault not in cuts)
    first_shown = {}
    for call, row in turbine.readings:
        if row.get("stop", {}).get("cause") == "unproven":
            first_shown.setdefault(row["stop"]["since"], call["got"])
    for count, at in enumerate(sorted(first_shown.values()), 1):
        yield unless(count <= sum(fault["begin"] < at for fault in cuts), at, "it is unproven, though the plant kept its memory")


@check("P10")
def deputies_keep_to_the_horizon(run, turbine):
    for log in dated_logs(turbine):
        majority = 0
        for cycle, _, _, reason, *_ in log.commands:
            majority = majority if reason == "deputy" else cycle
            if reason == "deputy":
                decided = max(majority, *(c * (c in log.hashes) for c in range(cycle - 3, cycle)))
                yield unless(cycle - decided <= run.horizon, log.time_of(cycle), f"a deputy commands cycle {cycle}, decided {decided}")


# ---- Orders and the status ----


def values_shown(turbine):
    """(when it was asked for, when it came, the revision that it was shown with, the power limit, its formation)"""
    for call, row in turbine.readings:
        if "revision" in row:
            yield call["sent"], call["got"], row["revision"], row["power_limit_w"], row["formation"]
    for order in turbine.orders:
        told = {}  # A repeat gets the first answer again, which says nothing of the time since.
        for call, one in sorted(order.answers, key=lambda it: it[0]["got"]):
            if "power_limit_w" in one.get("previous", {}):
                told.setdefault((one["revision"] - 1, one["previous"]["power_limit_w"], one["start_cycle"]), call["got"])
        yield from ((order.sent, got, *shown) for shown, got in told.items())


def may_lose_its_limit(run, turbine, stop):
    """The hold of a cold start may be too short for any reading."""
    if stop.saved["reason"] != "locked":
        return len(stop.calls) > 1 or stop.acked - stop.sent > SHORTEST_LIFETIME_S or "expires_cycle" in stop.body
    is_shown_held = any(row.get("awaits_locks") for call, row in turbine.readings if stop.sent - 1 < call["got"] and call["sent"] < stop.acked + 1)
    return is_shown_held or any(run.hit(owner, stop.sent, stop.acked) for owner in (turbine.number, "plant"))


@check("O1")
def refused_never_applies(run, turbine):
    shown = {value: (got, revision) for _, got, revision, value, _ in values_shown(turbine)}
    for order in turbine.orders:
        if order.is_refused and not order.is_bare_keyed_stop:
            yield unless(not order.saved and order.power not in shown, order.sent,
                         lambda: f"{order} took effect: shown {shown.get(order.power)}")
        if order.is_only_the_stop:
            yield unless(may_lose_its_limit(run, turbine, order), order.sent, lambda: f"{order} lost its limit with no hold or delay")
            yield unless(order.power not in shown, order.sent, lambda: f"the limit beside {order} took effect: shown {shown[order.power]}")


@check("O2")
def applies_once(run, turbine):
    for order in turbine.saved:
        told = {(one["revision"], one["start_cycle"]) for _, one in order.answers if one["outcome"] == "saved"}
        if len(order.calls) > 1 and not order.may_repeat and turbine.is_comparable(order.sent, order.calls[-1]["got"]):
            yield unless(len(told) == 1, order.sent, lambda: f"{order} was saved twice")


@check("O7")
def values_are_those_of_their_revision(run, turbine):
    """In the status and in `previous`. This also finds a request that applied twice, or was lost."""
    saved = sorted((order for order in turbine.saved if order.power and order.power_revision), key=lambda order: order.revision)
    revisions = [order.revision for order in saved]
    first_shown = {}
    for sent, got, revision, value, formation in sorted(values_shown(turbine), key=lambda it: it[1]):
        source = turbine.by_power.get(value)
        if not source or source.sent > got:
            yield unless(value == 500_000, got, f"nobody had asked for {value}")
        place = bisect_right(revisions, revision)
        fits = (order for order in reversed(saved[max(place - 30, 0) : place]) if order.sent < got
                and turbine.is_comparable(order.sent, got) and is_same_generation(turbine, formation, order.start))
        if (last := next(fits, None)) and not (source and source.may_repeat):
            was_earlier = not source or min(source.power_revision or NEVER, first_shown.get(value, NEVER)) < last.revision
            yield unless(value == last.power or not was_earlier, got, lambda: f"revision {revision} shows {source}, not {last}")
        if source and turbine.is_comparable(source.sent, got) and is_same_generation(turbine, formation - 100, formation + 100):
            first_shown.setdefault(value, revision)


@check("O3")
def conditions_hold(run, turbine):
    saved = sorted(turbine.saved, key=lambda order: order.revision)
    revisions = [order.revision for order in saved]
    for order in turbine.saved:
        if (seen := order.body.get("if_revision")) is not None:
            lost = [other for other in saved[bisect_right(revisions, seen) : bisect_left(revisions, order.revision)]
                    if (other.power and other.power_revision or order.run and (other.is_stop or other.run)) and other.sent < order.acked
                    and turbine.is_comparable(min(other.sent, order.sent - 10), max(order.acked, other.acked))]
            yield unless(not lost, order.sent, lambda: f"{order} overwrote {lost[0]}")


@check("O3")
def conflicts_are_real(run, turbine):
    """Every limit is sent once, so the one that a conflict shows tells which order set it."""
    for order in (order for order in turbine.orders if "if_generation" in order.body and order.run is None):
        for call, one in order.answers:
            current = one.get("current", {})
            setter = turbine.by_power.get(current.get("power_limit_w"))
            if (current.get("generation") == order.body["if_generation"] and setter and setter.power_revision
                    and not setter.may_repeat and turbine.is_comparable(setter.sent, max(setter.acked, call["got"]))):
                yield unless(setter.power_revision > order.body["if_revision"], order.sent, lambda: f"{order} had seen {setter}")


@check("O4")
def starts_when_named(run, turbine):
    for order in turbine.saved:
        for call, one in order.answers:
            named = order.body.get("start_cycle") or call["answer"].get("start_cycle")
            if named and one["outcome"] == "saved" and not order.is_stop and named - one["start_cycle"] < 40:
                yield unless(one["start_cycle"] >= named and one.get("late", False) == (one["start_cycle"] > named), order.sent,
                             lambda: f"cycle {named} was named, late is {one.get('late')}: {order}")


def undone_stops(turbine, is_keyed):
    stops = sorted((order for order in turbine.saved if order.is_stop or order.path == "/unlock"), key=lambda order: order.sent)
    times = [stop.sent for stop in stops]
    for order in turbine.orders:
        if order.is_start and bool(order.calls[0]["key"]) == is_keyed and not order.may_repeat:
            for stop in stops[bisect_right(times, order.wrote) : bisect_right(times, order.calls[-1]["got"] + 1)]:
                if stop.is_stop and turbine.is_comparable(order.sent, max(stop.acked, order.calls[-1]["got"])):
                    yield unless((order.revision or 0) < stop.revision, order.sent, lambda: f"{order} undid {stop}")


def share_of_races_not_judged(run):
    """Clients that fall behind stamp a start late, and a stop before that stamp may have come first."""
    unjudged = races = 0
    for turbine in run.all:
        stops = sorted(order.sent for order in turbine.saved if order.is_stop)
        for start in (order for order in turbine.orders if order.is_start and order.wrote < NEVER):
            first = bisect_right(stops, start.sent)
            unjudged += bisect_right(stops, start.wrote) - first
            races += bisect_right(stops, start.calls[-1]["got"] + 1) - first
    return unjudged / max(races, 100)


@check("O5")
def earlier_orders_undo_no_stop(run, turbine):
    yield from undone_stops(turbine, is_keyed=False)
    runs = [order for order in turbine.orders if order.run and not order.is_refused]
    stops = sorted((order for order in turbine.saved if order.is_stop), key=lambda order: order.acked)
    times = [stop.acked for stop in stops]
    for call, row in turbine.readings:
        if row.get("run") and (place := bisect_left(times, call["sent"] - STALE_S)):
            stop = stops[place - 1]
            if turbine.is_comparable(stop.sent, call["got"]) and row["revision"] >= stop.revision:
                yield unless(any(one.last_wrote > stop.sent and (one.may_repeat or (one.revision or NEVER) > stop.revision) for one in runs
                                 if stop.sent - 25 < one.sent < call["got"]), call["sent"], lambda: f"it runs after {stop}")


@check("O6")
def keyed_repeats_undo_no_stop(run, turbine):
    return undone_stops(turbine, is_keyed=True)


@check("O8", each_turbine=False)
def calls_are_answered(run):
    for call in run.calls:
        said = {one["outcome"] for one in results(call) if one["outcome"] == "unknown" or one.get("reason") not in ("not_stopped", "locked")}
        if call["status"] == 0 and call["method"] != "MODBUS" and call["sent"] > run.begin:
            yield unless(run.hit("gateway", call["sent"], call["got"], KILLS, call["gateway"]), call["sent"],
                         f"g{call['gateway']} gave no answer to {call['path']} in {call['got'] - call['sent']:.1f} s")
        elif call["status"]:
            fits = (503, 504) if "unknown" in said else (409, 429) if "refused" in said else range(200, 505)
            yield unless(call["status"] in fits and call["status"] not in (400, 500), call["sent"],
                         lambda: f"{call['status']} for {call['path']}: {str(call['answer'])[:300]}")


@check("O9")
def stops_are_not_turned_away(run, turbine):
    for order in turbine.orders:
        if order.run is False and len(order.calls) == 1 and not order.calls[0]["key"] and "id" not in order.body and order.answers:
            reason, got = order.answers[0][1].get("reason"), order.calls[0]["got"]
            was_latched = any(since < got and until > order.sent - STALE_S for log in turbine.logs for *_, since, until in log.gaps)
            holds = was_latched or run.hit("plant", order.sent - 1, got) if reason == "no_majority" else reason not in ("busy", "conflict")
            yield unless(holds, order.sent, lambda: f"{order} was turned away")


def outdated_setpoints(turbine, is_deciding):
    by_ack = sorted(turbine.saved, key=lambda order: order.acked)
    times = [order.acked for order in by_ack]
    for call, row in turbine.readings:
        if "revision" in row and bool(row["whole_replicas"]) == is_deciding and (place := bisect_left(times, call["sent"] - STALE_S)):
            if turbine.is_comparable((order := by_ack[place - 1]).sent, call["got"]):
                yield unless(row["revision"] >= order.revision, call["sent"],
                             lambda: f"g{call['gateway']} shows revision {row['revision']}, {row['state']}, run {row['run']}, after {order}")


@check("S1")
def saved_changes_show(run, turbine):
    return outdated_setpoints(turbine, is_deciding=True)


@check("S1")
def no_old_setpoints_without_a_majority(run, turbine):
    return outdated_setpoints(turbine, is_deciding=False)


@check("S2")
def revisions_shown_never_fall(run, turbine):
    for gateway in range(run.gateways):
        shown = [(call, row) for call, row in turbine.readings if call["gateway"] == gateway and "revision" in row]
        acks = sorted((call["got"], one["revision"], one["start_cycle"]) for order in turbine.saved for call, one in order.answers
                      if call["gateway"] == gateway and one["outcome"] == "saved")
        for (first, old), (call, row) in pairwise(shown):
            if first["got"] < call["sent"] and old["formation"] == row["formation"] and not run.hit("gateway", first["sent"], call["got"], KILLS, gateway):
                told = acks[bisect_left(acks, (first["got"],)) : bisect_left(acks, (call["sent"],))]
                least = max([old["revision"]] + [revision for _, revision, start in told if start >= row["formation"]])
                yield unless(row["revision"] >= least, call["sent"], f"g{gateway} shows revision {row['revision']} after {least}")


@check("S3")
def old_data_is_left_out(run, turbine):
    if len(dated_logs(turbine)) == len(turbine.logs):
        times = sorted(log.time_of(command[0]) for log in turbine.logs for command in accepted(log))
        frozen = [fault for fault in run.faults if fault.get("certain") and ["plant", 0] in fault["nodes"]]
        for call, row in turbine.readings:
            if row["condition"] == "commanded":
                yield unless(bisect_left(times, call["sent"] - STALE_S) < bisect_right(times, call["got"]), call["sent"],
                             f"g{call['gateway']} says commanded, with no command for {STALE_S} s")
            if "power_w" in row and any(f["held"] + STALE_S < call["sent"] and call["got"] < f["freed"] for f in frozen):
                yield call["sent"], f"g{call['gateway']} shows measurements of a plant that is down"


# ---- Locks ----


def locked_spans(run, turbine):
    """(the lock, until when it certainly held). It needs a disk: its unit's, the turbine's or a gateway's."""
    for lock in turbine.saved:
        if lock.path == "/lock":
            ends = [order.sent for order in turbine.orders if order.path == "/unlock" and order.wrote > lock.sent
                    and order.body["holder"] == lock.body["holder"] and not order.is_refused]
            record = lock.calls[0] | {"answer": lock.calls[0]["answer"].get("record", {})}
            for since, until in turbine.losses:
                is_at_turbine = lock.saved.get("confirmed") and lock.acked < since - 0.5 and (since, until) not in run.plant_losses
                if until > lock.sent and not is_at_turbine and not run.is_kept(record, until):
                    ends.append(since)
            yield lock, min(ends, default=NEVER)


@check("P8")
def locked_stays_stopped(run, turbine):
    spans = list(locked_spans(run, turbine))
    for lock, end in spans:
        for order in turbine.orders:
            if order.is_start and lock.acked < order.sent and order.calls[-1]["got"] < end:
                yield unless(not order.saved, order.sent, lambda: f"{order} was taken under {lock}")
        for call, row in turbine.readings:
            if lock.acked + STALE_S < call["sent"] and call["got"] < end and "pitch_mdeg" in row:
                yield unless(row["state"] not in ("starting", "generating"), call["sent"], lambda: f"it is {row['state']} under {lock}")
    for log in dated_logs(turbine) if spans else []:
        for before, command in pairwise(accepted(log)):
            at = log.time_of(command[0])
            if lock := next((lock for lock, end in spans if lock.acked + 0.1 < at < end - 0.02), None):
                yield unless(command[4] >= before[4] or command[0] > before[0] + 1, at,
                             lambda: f"cycle {command[0]} turns the blades in, to {command[4]} degrees, under {lock}")


@check("L1")
def locks_are_listed(run, turbine):
    """A held unit may be from old disks. Its row may then lack the lock, if it says that it may."""
    for lock, end in locked_spans(run, turbine):
        for call, row in turbine.readings:
            if lock.acked + STALE_S < call["sent"] and call["got"] < end and "revision" in row:
                holders = [one["holder"] for one in row.get("locks", [])]
                is_listed = any(one == lock.body["holder"] or one.startswith("unknown:") for one in holders)
                may_be_behind = row.get("locks_unknown") and row.get("awaits_locks")
                yield unless(is_listed or may_be_behind, call["sent"],
                             lambda: f"g{call['gateway']} lists {holders}, {row['state']}, under {lock}")


@check("L1")
def no_lock_is_denied(run, turbine):
    """A row with no setpoints must not look like that of an unlocked turbine."""
    for lock, end in locked_spans(run, turbine):
        for call, row in turbine.readings:
            if lock.acked + STALE_S < call["sent"] and call["got"] < end and "revision" not in row:
                yield unless(row.get("locks_unknown") or row.get("locks"), call["sent"], lambda: f"g{call['gateway']} shows {row} under {lock}")


@check("L2")
def removed_locks_stay_removed(run, turbine):
    for unlock in turbine.saved:
        if unlock.path == "/unlock":
            holder = unlock.body["holder"]
            locks = [order for order in turbine.orders if order.path == "/lock" and order.body["holder"] == holder]
            end = min((lock.sent for lock in locks if lock.calls[-1]["got"] > unlock.sent), default=NEVER)
            for call, row in turbine.readings:
                if unlock.acked + STALE_S < call["sent"] and call["got"] < end and row["whole_replicas"] and turbine.is_comparable(unlock.sent, call["got"]):
                    yield unless(holder not in [one["holder"] for one in row.get("locks", [])], call["sent"],
                                 lambda: f"g{call['gateway']} lists {row['locks']} after {unlock}")


@check("L3")
def starts_wait_for_no_unlock(run, turbine):
    for lock, end in locked_spans(run, turbine):
        for order in turbine.orders:
            if order.is_start and not order.calls[0]["key"] and lock.acked < order.sent and order.wrote < end < order.calls[-1]["got"]:
                if turbine.is_comparable(lock.sent, order.calls[-1]["got"]):
                    yield unless(not order.saved, order.sent, lambda: f"{order} was sent under {lock}, and taken after the unlock")


# ---- The export limit ----


def export_spans(run):
    """(an order that stands, until the next that may have changed anything)"""
    orders = [call for call in run.calls_to("/export-limit", "POST", None) if call["status"] != 503 and call["wrote"]]
    for order, following in zip(orders, [*orders[1:], {"sent": NEVER}]):
        if order["status"] == 200 or order["status"] == 504 and run.is_kept(order, following["sent"]):
            yield order, following["sent"]


def share_of(run, order):
    return order["body"]["limit_w"] and int(order["body"]["limit_w"] * 0.995 / run.turbines)


@check("X1", each_turbine=False)
def never_over_the_limit(run):
    """By the plant's meters. They are dated to 10 ms, so 0.15% is added to the tolerance."""
    for order, end in export_spans(run):
        limit_w = order["body"]["limit_w"]
        for place, first in enumerate(run.meters if limit_w else []):
            last = next((one for one in run.meters[place:] if one["at"] >= first["at"] + 10), None)
            if last and order["got"] + 33 < last["at"] < end and not run.hit("plant", first["at"], last["at"], [*KILLS, "pause"]):
                is_excused = any(not turbine.is_comparable(order["sent"], last["at"]) for turbine in run.all) and not run.is_kept(order, last["at"])
                mean_w = (sum(last["joules"]) - sum(first["joules"])) / (last["at"] - first["at"])
                if not is_excused:
                    yield unless(mean_w <= 1.0065 * limit_w, last["at"], f"the mean is {mean_w / limit_w - 1:.2%} over {limit_w} W")


@check("X3")
def shares_stay_saved(run, turbine):
    for order, end in export_spans(run):
        for call, row in turbine.readings if order["status"] == 200 else []:
            if order["got"] + STALE_S < call["sent"] and call["got"] < end and row["whole_replicas"] and turbine.is_comparable(order["sent"], call["got"]):
                yield unless(abs(row.get("export_share_w", -9) - (share_of(run, order) or -9)) <= 1, call["sent"],
                             f"g{call['gateway']} shows the share {row.get('export_share_w')}, not {share_of(run, order)} of {order['got']:.2f}")


@check("X4", each_turbine=False)
def the_newest_order_wins(run):
    """Once the site has been whole for 5 s."""
    unwell = [(episode["begin"], episode["healed"] + 5) for episode in run.episodes]
    for order, end in export_spans(run):
        for call in run.calls_to("/export-limit"):
            is_calm = not any(begin < call["got"] and call["sent"] < until for begin, until in unwell)
            if order["got"] + 5 < call["sent"] and call["got"] < end and is_calm and run.is_kept(order, call["got"]):
                shown = call["answer"]
                yield unless(shown["limit_w"] == order["body"]["limit_w"] and shown["in_force"] and shown["state"] != "unknown", call["sent"],
                             f"g{call['gateway']} shows {shown['state']}, {shown['limit_w']} W, lacking {shown['lacking']}, after "
                             f"{order['status']} for {order['body']['limit_w']} W at g{order['gateway']} {order['got']:.2f}")


@check("X5", each_turbine=False)
def no_wrong_limit_is_shown_in_force(run):
    for order, end in export_spans(run):
        for call in run.calls_to("/export-limit") if order["status"] == 200 else []:
            shown = call["answer"]
            if order["got"] + STALE_S < call["sent"] and call["got"] < end and shown["state"] != "unknown" and shown["in_force"]:
                if all(turbine.is_comparable(order["sent"], call["got"]) for turbine in run.all):
                    yield unless(shown["limit_w"] == order["body"]["limit_w"], call["sent"], f"g{call['gateway']} shows {shown['state']}, "
                                 f"{shown['limit_w']} W, in force, {shown['silent']} silent, after {order['body']['limit_w']} W at {order['got']:.2f}")


# ---- Energy ----


def gateway_lost_a_disk(run, gateway, until):
    return any(node == ["gateway", gateway] and fault["begin"] < until for fault in run.faults for node, _ in fault["disks"])


@check("E1", each_turbine=False)
def energy_is_the_meters(run):
    """A crash of the plant loses a second of its meters, which a gateway may or may not have read."""
    if any(fate == "corrupt" for fault in run.faults for node, fate in fault["disks"] if node[0] == "plant"):
        return
    resets = [fault["damaged"] for fault in run.faults if any(node[0] == "plant" for node, _ in fault["disks"])]
    for call in run.last("/report"):
        if not gateway_lost_a_disk(run, call["gateway"], NEVER):
            slack_kwh = 0.14 * (2 + len(resets) + len(run.hit("plant", 0, NEVER, KILLS)))
            steps = [(a, b) for a, b in pairwise(run.meters) if b["at"] < call["got"] and not any(a["at"] < at <= b["at"] + 0.01 for at in resets)]
            for row in call["answer"]["turbines"]:
                true_kwh = sum(max(b["joules"][row["turbine"]] - a["joules"][row["turbine"]], 0) for a, b in steps) / 3.6e6
                yield unless(abs((row["energy_kwh"] or 0) - true_kwh) <= slack_kwh, call["sent"],
                             f"g{call['gateway']} gives turbine {row['turbine']} {row['energy_kwh']} kWh, its meter {true_kwh:.3f}")


@check("E2", each_turbine=False)
def gateways_catch_up_on_energy(run):
    for reports in pairwise(run.last("/report")):
        for one, other in zip(*(call["answer"]["steps"] for call in reports)):
            if one["to_utc_ms"] / 1e3 - run.utc_offset < reports[0]["sent"] - 30 and (one["energy_kwh"] or other["energy_kwh"]):
                a, b = one["energy_kwh"] or 0, other["energy_kwh"] or 0
                yield unless(abs(a - b) <= 0.01 * max(a, b) + 0.02 * run.turbines, reports[0]["sent"],
                             f"a period that has ended has {a} kWh at one gateway and {b} at the next, coverage {one['coverage']} and {other['coverage']}")


# ---- Alarms, the logbook, accounts and the audit trail ----


@check("A1", each_turbine=False)
def stops_are_alarmed(run):
    seen = defaultdict(list)
    for turbine in run.all:
        for call, row in turbine.readings:
            if "stop" in row:
                seen[f"{turbine.number}-{row['stop']['since']}", call["gateway"]].append(call)
    for last in run.last("/alarms"):
        alarmed = {stop for alarm in last["answer"]["alarms"] for stop in alarm["stops"]}
        for (stop, gateway), calls in seen.items() if not last["answer"]["more"] else []:
            since, until = calls[0]["got"], calls[-1]["sent"]
            if until - since > 0.4 and run.is_kept(calls[0], NEVER) and not run.hit("gateway", since, until, KILLS, gateway):
                yield unless(stop in alarmed, since, f"g{last['gateway']} has no alarm for the stop {stop}, which g{gateway} showed for {until - since:.1f} s")


@check("A2", each_turbine=False)
def alarms_are_the_same(run):
    for lists in pairwise(run.last("/alarms")):
        is_settled = lambda alarm: alarm["raised_utc_ms"] / 1e3 - run.utc_offset < lists[0]["sent"] - 5
        one, other = ({it["id"]: "acknowledged" in it for it in call["answer"]["alarms"] if is_settled(it)} for call in lists)
        for name in one | other:
            yield unless(one.get(name) == other.get(name), lists[0]["sent"], f"{name} is acknowledged: {one.get(name)} at one gateway, {other.get(name)} at the next")


@check("A3", each_turbine=False)
def acknowledgements_stay(run):
    for call in run.calls:
        if call["path"].endswith("/acknowledge") and call["status"] == 200 and outcome(call) == "saved" and run.is_kept(call, NEVER):
            for last in run.last("/alarms"):
                for alarm in last["answer"]["alarms"]:
                    if alarm["id"] == call["answer"]["id"]:
                        yield unless("acknowledged" in alarm, call["sent"], f"{alarm['id']} is unacknowledged again at g{last['gateway']}")


@check("A7", each_turbine=False)
def logbook_keeps_entries(run):
    """A gateway that starts alone, with a damaged disk, shows the site token what it has."""
    for read in run.calls_to("/logbook"):
        if any(["gateway", read["gateway"]] == node for fault in run.hit("gateway", read["sent"], read["got"]) for node, _ in fault["disks"]):
            continue
        counts = Counter(entry["text"] for entry in read["answer"]["entries"])
        for call in run.calls_to("/logbook", "POST", 201):
            is_due = outcome(call) == "saved" or read.get("last") and outcome(call) == "one_copy"
            if call["got"] < read["sent"] and is_due and run.is_kept(call, read["got"]):
                yield unless(counts[call["body"]["text"]] == 1, read["sent"], f"g{read['gateway']} has '{call['body']['text']}', "
                             f"{outcome(call)} at {call['got']:.2f}, {counts[call['body']['text']]} times")


@check("C1", each_turbine=False)
def viewers_change_nothing(run):
    for call in run.calls:
        if call.get("viewer"):
            yield unless(call["status"] in (0, 401, 403, 503) and not results(call), call["sent"], f"a viewer's order got {call['status']}")


def tokens(run):
    """(how it was made, its revocations, its uses)"""
    uses = defaultdict(list)
    for call in run.calls_to("/session", status=None):
        uses[call["token_id"]].append(call)
    for made in run.calls_to("/tokens", "POST", 201):
        paths = f"/tokens/{made['answer']['id']}", f"/accounts/{made['answer']['owner']}"
        yield made, [call for path in paths for call in run.calls_to(path, "DELETE", None)], uses[made["answer"]["id"]]


@check("C2", each_turbine=False)
def saved_tokens_are_honoured(run):
    for made, revocations, uses in tokens(run):
        for use in uses if outcome(made) == "saved" else []:
            if use["got"] < min((one["sent"] for one in revocations), default=NEVER) and run.is_kept(made, use["got"]):
                yield unless(use["status"] != 401, use["sent"], f"g{use['gateway']} refuses the token that was saved at {made['got']:.2f}")


@check("C3", each_turbine=False)
def revocations_hold(run):
    for _, revocations, uses in tokens(run):
        for revoked in (one for one in revocations if one["status"] == 200):
            for use in uses:
                is_due = outcome(revoked) == "saved" or outcome(revoked) == "one_copy" and use["gateway"] == revoked["gateway"]
                if use["sent"] > revoked["got"] and is_due and run.is_kept(revoked, use["got"]) and not run.learns_late(use, revoked):
                    yield unless(use["status"] != 200, use["sent"], f"g{use['gateway']} honours the token revoked ({outcome(revoked)}) at {revoked['got']:.2f}")


def trails(run):
    return [[entry for call in run.last("/audit") if call["gateway"] == gateway for entry in call["answer"]["entries"]] for gateway in range(run.gateways)]


@check("C5", each_turbine=False)
def orders_are_audited(run):
    """A stop's entry, and any outcome, may die with a gateway. Any entry may if that gateway then loses its disk."""
    entries = defaultdict(list)
    for entry in trails(run)[0]:
        if isinstance(entry.get("after"), dict) and "power_limit_w" in entry["after"]:
            entries[entry["after"]["power_limit_w"], entry["turbines"][0], entry["gateway"]].append(entry["outcome"])
    for call in run.calls:
        if call["path"] == "/setpoints" and "power_limit_w" in call["body"] and len(results(call)) == 1 and outcome(call) == "saved":
            deaths = [fault for fault in run.hit("gateway", call["sent"], call["got"] + 0.15, KILLS) if fault["end"] > call["sent"]]
            is_calm = not any(episode["begin"] - 0.15 < call["got"] and call["sent"] < episode["healed"] for episode in run.episodes)
            if run.is_kept(call | {"answer": {"outcome": "saved" if is_calm else ""}}, NEVER) and not any(f["begin"] > call["sent"] for f in deaths):
                found = entries[call["body"]["power_limit_w"], call["body"]["turbines"][0], call["gateway"]]
                is_only_the_stop = call["body"].get("run") is False and "reason" in results(call)[0]
                true = {"partial"} if is_only_the_stop else {"saved", "done"} if call.get("replayed") else {"saved"}
                yield unless(true & set(found), call["sent"], f"a change saved through g{call['gateway']} has the entries {found}")
            elif call["body"].get("run") is not False and not call.get("replayed") and run.is_kept(call | {"answer": {}}, NEVER):
                found = entries[call["body"]["power_limit_w"], call["body"]["turbines"][0], call["gateway"]]
                yield unless(found, call["sent"], f"a change saved through g{call['gateway']}, which then died, has no entry")


@check("C6", each_turbine=False)
def trails_are_the_same(run):
    for one, other in pairwise({entry["id"]: entry["outcome"] for entry in trail} for trail in trails(run)):
        for name in one | other:
            yield unless(one.get(name) == other.get(name), NEVER, f"entry {name} is {one.get(name)} at one gateway and {other.get(name)} at the next")


# ---- Operations ----


@check("G1", each_turbine=False)
def nothing_crashes(run):
    for line in run.log:
        yield unless(not re.search(r"died of signal (?!9\b)|exited with status", line), NEVER, line)


@check("G2", each_turbine=False)
def the_site_recovers(run):
    for episode in run.episodes:
        unwell = [(row["turbine"], row["state"], row["whole_replicas"]) for rows in episode.get("status", []) for row in rows if row["whole_replicas"] < 3 or "power_w" not in row]
        is_starved = sum(episode["healed"] - 5 < end < episode["healed"] for _, end in run.stalls) > 200
        yield unless(episode["recovered"] or is_starved, episode["end"], f"not whole after {episode['healed'] - episode['end']:.0f} s: {unwell[:6]}")
    for call in run.calls:
        if call.get("last"):
            yield unless(call["status"] == 200, call["sent"], lambda: f"in the end g{call['gateway']} gives {call['path']} {call['status']}: {call['answer'].get('detail')}")


@check("T8", each_turbine=False)
def answers_are_as_described(run):
    """At most 200 answers of each route and status, evenly spread."""
    groups = defaultdict(list)
    for call in run.calls:
        if call["status"]:
            groups[call["method"], description.route_of(call["path"]), call["status"]].append(call)
    for kind, calls in groups.items():
        for call in calls[:: 1 + len(calls) // (200 if len(str(calls[-1]["answer"])) < 5000 else 10)]:
            error = description.mismatch(*kind, call["answer"])
            yield unless(not error, call["sent"], f"{kind}: {error}")


def report(run, shown):
    """Prints the counts and the first breaches, and returns the promises that broke."""
    told = Counter(one["outcome"] for call in run.calls for one in results(call))
    print(f"{run.about}: {len(run.calls)} calls; outcomes {dict(told)}")
    print(f"{len(run.faults)} faults in {len(run.episodes)} episodes: {dict(Counter(fault['kind'] for fault in run.faults))};",
          f"disks {dict(Counter(fate for fault in run.faults for _, fate in fault['disks']))}; {len(run.stalls)} stalls of the machine")
    broken = []
    for name, (promise, function) in CHECKS.items():
        verdicts = list(function(run))
        breaches = sorted(filter(None, verdicts))
        print(f"{promise:4} {name:40} {len(verdicts):9} checked {len(breaches):6} broken")
        by_episode = {}
        for at, text in breaches:
            by_episode.setdefault(run.context(at), []).append((at, text))
        for context, some in list(by_episode.items())[:shown]:
            print(f"       {len(some)}x {some[0][0]:.3f} to {some[-1][0]:.3f} {some[0][1]}\n         after: {context}")
        broken += [promise] * bool(breaches and promise not in broken)
    return broken


def unnoticed_forgeries(run):
    missed = []
    for name, (promise, function) in CHECKS.items():
        count = lambda: sum(map(bool, function(run)))
        before, noticed, tried = count(), False, 0
        is_exercised = promise in ("P4", "P9") or any(True for _ in function(run))
        for tried, (holder, key, value) in zip(range(1, 31), FORGERIES[name](run) if is_exercised else []):
            true, holder[key] = holder[key], value
            run.index()
            noticed = count() > before
            holder[key] = true
            run.index()
            if noticed:
                break
        print(f"{promise:4} {name:40} forgery {'noticed' if noticed else 'MISSED' if tried else 'has nothing to forge in this run'}")
        missed += [name] * bool(tried and not noticed)
    return missed
