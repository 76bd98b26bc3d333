"""A run's record, sorted by turbine: what clients were told, and what the turbines and replicas logged.

history.py dates everything by cycle numbers. A run that destroys any set of disks can use those again, so here
everything is dated by the machine's clock."""

import csv
import math
from bisect import bisect_right
from collections import defaultdict

from harness.async_site import results
from judge.spans import Spans

ORDER_PATHS = "/setpoints", "/restart", "/lock", "/unlock"
NEVER = math.inf


def rows_of(file):
    with open(file) as lines:
        yield from list(csv.reader(lines))[1:]


class Order:
    """One request at one turbine, with all its attempts."""

    def __init__(self, turbine, calls):
        first = calls[0]
        self.turbine, self.calls, self.path, self.body = turbine, calls, first["path"], first["body"]
        self.power, self.run = self.body.get("power_limit_w"), self.body.get("run")
        self.is_start = self.run is True or self.path == "/restart"
        self.is_stop = self.run is False or self.path == "/lock"
        self.is_bare_keyed_stop = bool(first["key"]) and self.is_stop and not self.power
        self.sent = first["sent"]
        self.wrote = min((call["wrote"] for call in calls if call["wrote"]), default=NEVER)
        self.last_wrote = next((call["wrote"] for call in reversed(calls) if call["wrote"]), -NEVER)
        self.answers = [(call, one) for call in calls for one in results(call) if one["turbine"] == turbine]
        saved = sorted(((call["got"], one) for call, one in self.answers if one["outcome"] == "saved"), key=lambda it: it[0])
        self.acked, self.saved = saved[0] if saved else (NEVER, None)
        self.saved_sent = min((call["sent"] for call, one in self.answers if one["outcome"] == "saved"), default=NEVER)
        self.revision, self.start = (self.saved or {}).get("revision"), (self.saved or {}).get("start_cycle")
        # Beside `saved`, a reason says that only the stop was. Its other values were refused.
        self.is_only_the_stop = self.run is False and "reason" in (self.saved or {})
        self.power_revision = None if self.is_only_the_stop else self.revision
        # A `first_attempt` speaks only for itself, once it has been repeated.
        self.refusals = [one for call, one in self.answers if one["outcome"] == "refused"
                         and not (call["body"].get("first_attempt") and len(calls) > 1)]
        self.is_refused = bool(self.refusals) or all(call["status"] in (400, 401, 403) for call in calls)

    def __str__(self):
        told = ", ".join(f"g{call['gateway']} at {call['sent']:.3f}: " + next(
            (" ".join(str(one[k]) for k in ("outcome", "reason", "revision", "start_cycle") if k in one)
             for each, one in self.answers if each is call), f"status {call['status']}") for call in self.calls)
        what = {k: v for k, v in self.body.items() if k in ("power_limit_w", "run", "holder", "if_revision", "start_cycle")}
        how = "key" if self.calls[0]["key"] else "id" if "id" in self.body else self.calls[0]["method"]
        return f"[{self.path} {what} by {how}; {told}]"


class Log:
    """One turbine's records between two blackouts. Times are by the plant's own monotonic clock."""

    def __init__(self):
        self.commands, self.stops, self.events, self.gaps, self.anchors = [], [], [], [], []
        self.hashes = defaultdict(set)

    def time_of(self, cycle):
        place = max(bisect_right(self.anchors, (cycle, NEVER)) - 1, 0)
        known, at = self.anchors[place]
        for later, later_at in self.anchors[place + 1 : place + 2]:
            if at + (cycle - known) / 100 > later_at + 60:  # the count has leapt in between
                known, at = later, later_at
        return at + (cycle - known) / 100


class Turbine:
    def __init__(self, number):
        self.number, self.orders, self.readings, self.logs = number, [], [], []

    def is_comparable(self, begin, end):
        """Whether no two of its unit's disks were destroyed between those times."""
        return not any(begin <= until and end >= since for since, until in self.losses)


class Run:
    def __init__(self, record, folder):
        self.__dict__.update(record)
        self.stalls = Spans(self.stalls)
        for fault in self.faults:  # from here on a node is (its turbine's number, "gateway" or "plant"; its index)
            fault["nodes"] = [node[-2:] for node in fault["nodes"]]
            fault["disks"] = [[node[-2:], fate] for node, fate in fault["disks"]]
        self.all = [Turbine(number) for number in range(self.turbines)]
        for boot in self.boots:
            self._read_logs(folder / boot["folder"])
        self.index()

    def index(self):
        requests = defaultdict(list)
        for turbine in self.all:
            turbine.orders, turbine.readings = [], []
        for call in self.calls:
            if call["path"] in ORDER_PATHS:
                requests[call["request"]].append(call)
            elif call["path"] == "/status" and call["status"] == 200:
                for row in call["answer"]["turbines"]:
                    self.all[row["turbine"]].readings.append((call, row))
        for calls in requests.values():
            for number in calls[0]["body"]["turbines"]:
                self.all[number].orders.append(Order(number, calls))
        for turbine in self.all:
            turbine.saved = [order for order in turbine.orders if order.revision]
            turbine.by_power = {order.power: order for order in turbine.orders if order.power}
            turbine.formations = sorted({row["formation"] for _, row in turbine.readings if "formation" in row})
            turbine.losses = [self.span_of(episode) for episode in self.episodes
                              if len(self.destroyed(episode, turbine.number)) > 1]
        self.ledger_losses = [self.span_of(one) for one in self.episodes if len(self.destroyed(one, "gateway")) > 1]
        self.plant_losses = [self.span_of(one) for one in self.episodes if self.destroyed(one, "plant")]
        for order in (order for turbine in self.all for order in turbine.orders):
            # A keyed stop that sets nothing else may apply again, and so may a key of which both gateways' disks were destroyed.
            is_forgotten = any(order.sent <= end and begin <= order.calls[-1]["got"] for begin, end in self.ledger_losses)
            order.may_repeat = order.is_bare_keyed_stop or bool(order.calls[0]["key"]) and is_forgotten

    def _read_logs(self, boot):
        logs = [Log() for _ in self.all]
        for t, cycle, arrival, epoch, replica, kind, accepted, reason, pitch, _, revision in rows_of(boot / "commands.csv"):
            if kind == "control" and reason in ("accepted", "deputy", "latched"):
                logs[int(t)].commands.append([int(cycle), int(arrival), int(epoch), reason, float(pitch), int(revision), int(replica)])
            elif kind != "control" and accepted == "1":
                logs[int(t)].stops.append(int(cycle))
        for t, cycle, _, digest, _ in rows_of(boot / "hashes.csv"):
            logs[int(t)].hashes[int(cycle)].add(digest)
        for t, cycle, replica, event in rows_of(boot / "events.csv"):
            logs[int(t)].events.append([int(cycle), int(replica), event])
        for t, first, last, from_us, until_us, _ in rows_of(boot / "gaps.csv"):
            logs[int(t)].gaps.append([int(first), int(last), int(from_us) / 1e6, int(until_us) / 1e6])
            logs[int(t)].anchors += [(int(first), int(from_us) / 1e6), (int(last) + 1, int(until_us) / 1e6)]
        for t, replica, machine_us, array_us in rows_of(boot / "clocks.csv"):
            if replica == "3":
                logs[int(t)].anchors.append(((int(array_us) - self.phases_us[int(t)]) / 1e4, int(machine_us) / 1e6))
        for turbine, log in zip(self.all, logs):
            log.anchors.sort()
            # With the plant's disk lost, cycle numbers may be used again, and then name no one moment.
            log.has_reused_cycles = any(b[1] < a[1] - 0.1 for a, b in zip(log.anchors, log.anchors[1:]))
            turbine.logs += [log] * bool(log.anchors)

    # ---- Faults ----

    def span_of(self, episode):
        return episode["begin"], episode["healed"]

    def faults_in(self, episode):
        return [fault for fault in self.faults if self.episodes[fault["episode"]] is episode]

    def destroyed(self, episode, owner):
        """The disks of a turbine's replicas, of "gateway" or of "plant"."""
        return {node[1] for fault in self.faults_in(episode) for node, _ in fault["disks"] if node[0] == owner}

    def hit(self, owner, begin, end, kinds=None, index=None):
        """The faults of its nodes that may have been felt between those times."""
        return [fault for fault in self.faults
                if fault["begin"] <= end and self.episodes[fault["episode"]]["healed"] >= begin
                and (not kinds or fault["kind"] in kinds)
                and any(node[0] == owner and index in (None, node[1]) for node in fault["nodes"])]

    def may_reuse_cycles(self, begin, end):
        """Whether the plant lost its disk in a blackout between those times."""
        return any(fault["kind"] == "blackout" and begin < fault["damaged"] < end and any(node[0] == "plant" for node, _ in fault["disks"])
                   for fault in self.faults)

    def has_stalled(self, begin, end):
        return any(since < end and until > begin for since, until in self.stalls.touching(begin, end))

    def is_kept(self, call, until):
        """Whether what a gateway acknowledged in this call had a disk left at that later time."""
        lost = lambda fault: fault["damaged"] > call["sent"] - 1 and fault["begin"] < until
        if call["answer"].get("outcome") == "saved":
            return not any(call["sent"] <= end and until >= begin for begin, end in self.ledger_losses)
        return not any(lost(fault) for fault in self.faults if any(node[0] == "gateway" for node, _ in fault["disks"]))

    def learns_late(self, read, call):
        """C3's own exception. With three gateways, two can save a revocation while their calls to the third are cut."""
        return self.gateways > 2 and read["gateway"] != call["gateway"] and any(
            fault["begin"] <= call["got"] and read["sent"] <= self.episodes[fault["episode"]]["healed"]
            for fault in self.faults if ["gateway", read["gateway"]] in fault.get("unreachable", []))

    def calls_to(self, path, method="GET", status=200):
        return [call for call in self.calls if call["path"].partition("?")[0] == path and call["method"] == method
                and status in (None, call["status"])]

    def last(self, path):
        return [call for call in self.calls_to(path) if call.get("last")]

    def context(self, at):
        """The faults of the last episode before that time."""
        episodes = [episode for episode in self.episodes if episode["begin"] <= at]
        return "; ".join(map(describe, self.faults_in(episodes[-1]))) if episodes else "no fault yet"


def describe(fault):
    owners = defaultdict(list)
    for owner, index in fault["nodes"]:
        owners[owner if isinstance(owner, str) else "replicas"].append(index if isinstance(owner, str) else f"{owner}.{index}")
    who = " ".join(f"{owner}{some if len(some) < 5 else f'[{len(some)}]'}" for owner, some in owners.items())
    disks = sorted({f"{node[0]}{node[1]} {fate}" if isinstance(node[0], str) else f"replicas {fate}" for node, fate in fault["disks"]})
    return f"{fault['kind']}{fault.get('seconds', '')} {who} {fault['begin']:.2f}+{fault['end'] - fault['begin']:.2f}s {disks or ''}".replace("'", "").strip()
