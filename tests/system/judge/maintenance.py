"""Checks of planned work: upgrades, drains, a restore, and the replacement of a dead host.
docs/operations.md makes these promises."""

import struct
from itertools import pairwise, product

from judge import control, setpoints
from judge.history import CycleClock, answered_readings, within

REPORT_LAG = 15  # cycles for which a gateway may not yet know of a stop
CYCLES_COMPARED = 100  # after an admission
CYCLES_AROUND_A_GAP = 10  # whose events are shown with it
# Pairs of events: a replica is unavailable from one of the first kinds to one of the second.
UNAVAILABLE_BETWEEN = [
    ({"started", "corrupt", "disk_failed"}, {"whole"}),
    ({"absent"}, {"present", "whole"}),
]


def replicas_in(intervals, first, last):
    return {replica for replica, begin, end in intervals if begin < last and first < end}


def planned_work_costs_no_cycle(turbine):
    """Not even one cycle is missed, unless the machine stalled a node that was in service."""
    joining = list(control.intervals(turbine, {"started"}, {"admitted"}))
    for (name, begin, end), outage in product(turbine.planned, control.outages(turbine)):
        if begin <= outage.first <= end:
            span = outage.first, outage.last
            out = control.lost_replicas(turbine, *span) | replicas_in(joining, *span)
            if control.stalled(turbine, *span) <= out:
                is_starved = control.was_withheld(turbine, *span)
                yield f"{outage}, during: {name}" + control.IN_WITHHELD_CYCLES * is_starved


def restarts(turbine):
    return [fault for fault in turbine.faults if fault.name == "upgrade"]


def grant_of(turbine, restart):
    """The cycle of the drain that was in force at a restart, if one was."""
    orders = [event for event in turbine.events if event.name in ("drained", "undrained")]
    before = [order for order in orders if order.cycle < restart.begin + control.SLACK]
    last = max(before, key=lambda order: order.cycle, default=None)
    return last.cycle if last and last.name == "drained" else None


def restarts_follow_drains(turbine):
    """Each restart follows a drain that was granted while both other replicas were reintegrated,
    and waits for the replica that was restarted before."""
    unavailable = [
        interval for kind in UNAVAILABLE_BETWEEN for interval in control.intervals(turbine, *kind)
    ]
    for restart in restarts(turbine):
        if (grant := grant_of(turbine, restart)) is None:
            yield f"a restart at cycle {restart.begin:.0f} had no drain"
        elif others := replicas_in(unavailable, grant, grant) - restart.replicas:
            yield f"a drain was granted at cycle {grant}, with replicas {sorted(others)} unavailable"
    reintegrations = [event for event in turbine.events if event.name == "whole"]
    for one, other in pairwise(restarts(turbine)):
        if not within(reintegrations, *one.replicas, one.begin, other.begin):
            yield f"a restart at cycle {other.begin:.0f} did not wait"


def upgrade_halts_only_for_stops(record, boot):
    """An upgrade may halt for a stop only if an actuator made one during that host's turn."""
    if not record["halts_for_stops"]:
        return
    clock = CycleClock(answered_readings(record))
    with open(boot / "commands.csv") as rows:
        rows = [row for row in rows if ",safe_stop,1," in row or ",watchdog,1," in row]
    stops = [tuple(map(int, row.split(",")[:2])) for row in rows]
    for begin, end in record["halts_for_stops"]:
        if not any(
            clock.cycle(turbine, begin) - REPORT_LAG <= cycle <= clock.cycle(turbine, end)
            for turbine, cycle in stops
        ):
            yield "an upgrade halted for a stop that no actuator made"


def restored_values_were_in_force(turbine, backup):
    """A restore brings back values that were in force at some time while the backup was made."""
    before, after, restored = (
        backup[key][turbine.number] for key in ("before", "after", "restored")
    )
    values = setpoints.possible_values(turbine)[before["revision"] : after["revision"] + 1]
    for name in values[0]:
        allowed = set().union(*(one[name] for one in values))
        if restored[name] not in allowed:
            yield f"restored with {name} {restored[name]}, not {allowed}"


def stays_stopped(turbine):
    """A stopped turbine's blades never turn back into the flow, whichever host, law or format
    commands them."""
    stop = setpoints.saved_requests(turbine)[0]
    rows = [row for row in control.accepted(turbine, "control") if row.cycle >= stop.start]
    for before, after in pairwise(rows):
        if after.pitch < before.pitch:
            yield f"its pitch fell to {after.pitch} in cycle {after.cycle}, though it was stopped"


def keeps_its_law(turbine):
    for fault in {reading.row.get("law_fault") for reading in turbine.readings} - {None}:
        yield f"its law was given up as {fault}"


def replacement_is_admitted(turbine, replica, killed, store):
    """P7, for a replica whose host was killed in cycle `killed` and replaced by an empty machine.
    `store` is that replica's file, as it was when the machine was first called reintegrated."""
    since = [event for event in turbine.events if event.cycle >= killed]
    starts = [event for event in since if event.name in ("started", "corrupt")]
    admissions = [event for event in since if event.name == "admitted"]
    if not [one.replica for one in starts] == [one.replica for one in admissions] == [replica]:
        # If another replica started too, the unit may have cold-started and admitted nobody.
        yield f"replica {replica} is not the only one to start and be admitted: {starts + admissions}"
        return
    if not is_admitted_by_both(turbine, replica, starts[0].cycle, admissions[0].cycle):
        yield f"replica {replica} was not admitted by both survivors"
    if not has_saved_setpoints(store, turbine, admissions[0].cycle):
        yield f"replica {replica} was called reintegrated without the setpoints on its disk"


def is_admitted_by_both(turbine, replica, started, admitted):
    """Both survivors decided a cycle in which the joining replica waited, and it decided none. From
    its admission on it shares their hashes, which cover the membership and the setpoints."""
    hashes = [{row.cycle: row.hash for row in turbine.hashes if row.replica == n} for n in range(3)]
    own, waiting = hashes.pop(replica), range(started, admitted)
    after = [cycle for cycle in range(admitted, admitted + CYCLES_COMPARED) if cycle in own]

    def admits(survivor):
        agreed = [survivor[cycle] == own[cycle] for cycle in after if cycle in survivor]
        return any(cycle in survivor for cycle in waiting) and bool(agreed) and all(agreed)

    return not any(cycle in own for cycle in waiting) and all(map(admits, hashes))


def has_saved_setpoints(store, turbine, cycle):
    """Whether the store has every revision begun by `cycle`, and the right limit in its last. A
    store has two slots, each with a header; see src/os/store.hpp."""
    header = struct.Struct("<8x2xQI8xQ")  # of which: the sequence number, the length, the revision
    newest = max(store[: len(store) // 2], store[len(store) // 2 :], key=header.unpack_from)
    stored = header.unpack_from(newest)[2]
    return all(
        struct.pack("<i", one.request.change["power_limit_w"]) in newest
        if one.revision == stored
        else one.revision < stored or one.start > cycle
        for one in setpoints.saved_requests(turbine)
        if "power_limit_w" in one.request.change
    )


def gaps_during(turbine, hosts, window, work):
    """Each run of missed cycles in the window, with all that might explain it. `work` has what was
    done, on which host (None for a gateway), and its first and last cycle."""
    for gap in turbine.gaps:
        if not (cycles := range(max(gap.first, window.start), min(gap.last + 1, window.stop))):
            continue
        in_hand = [
            (what, host)
            for what, host, first, last in work
            if first <= cycles[-1] and cycles[0] <= last
        ]
        stalls_ms = {}
        for begin, end, node, _ in turbine.stalls.touching(gap.first, gap.last + 1):
            if begin < gap.last + 1 and gap.first < end:
                machine = node if node == "plant" else hosts[node]
                stalls_ms[machine] = max(stalls_ms.get(machine, 0), round(10 * (end - begin), 1))
        yield {
            "turbine": turbine.number,
            "hosts": hosts,
            "cycle": cycles[0],
            "missed": len(cycles),
            "work": [what for what, _ in in_hand],
            "on_its_hosts": any(host in hosts for _, host in in_hand),
            "plant_late": bool(gap.plant_late),
            "stalls_ms": stalls_ms,
            "decided_on": [hosts[row.replica] for row in turbine.hashes if row.cycle == cycles[0]],
            "events": [  # such as "-2:host 7:unsure", for two cycles earlier
                f"{cycle - cycles[0]:+}:host {hosts[replica]}:{name}"
                for cycle, replica, name in sorted(turbine.events, key=lambda event: event.cycle)
                if abs(cycle - cycles[0]) <= CYCLES_AROUND_A_GAP and replica < len(hosts)
            ],
        }
