"""The fence: at most one command a cycle, none from a deposed leader, and a stop if none come."""

from frames import ABSTAINED, MATCHED, NEVER_LOCKED, UNMATCHED
from stop import CAUSE_OF_TRIP, NO_MAJORITY, WATCHDOG

WATCHDOG_CYCLES = 4
LATE_WATCHDOG_CYCLES = 16


class MissCounter:
    """A watchdog timer. Counts consecutive missed cycles: those sampled on time, and all."""

    def __init__(self):
        self.on_time = self.all = 0

    def add(self, sampled_on_time):
        if not self.has_expired():
            self.on_time, self.all = self.on_time + sampled_on_time, self.all + 1

    def lower_to(self, cycles):
        self.on_time, self.all = min(self.on_time, cycles), min(self.all, cycles)

    def has_expired(self):
        return self.on_time >= WATCHDOG_CYCLES or self.all >= LATE_WATCHDOG_CYCLES


class Fence:
    """Logs what it accepts. Offer it only what has arrived within the open cycle."""

    def __init__(self, log, config, stop, run, durable=(0, 0), locks=NEVER_LOCKED):
        self.log = log
        self.horizon_cycles = config["horizon_cycles"]
        self.stop = stop
        self.run = run
        self.is_told_to_stop = False
        self.durable = durable  # generation, revision
        self.locks = locks
        self.epoch = 0
        self.command = None  # the one to obey
        self.accepted_cycle = 0
        self.last_pair = 0  # the last cycle that had one
        self.empty, self.without_majority = MissCounter(), MissCounter()
        self.deputy_commands = 0
        self.cycle = None  # the open one, which the next three belong to
        self.ballots = {}  # that have passed the fence, by replica index
        self.pair = None  # its ballot, with the epoch under which it counts
        self.stop_requested = False

    def is_running(self):
        return self.command is not None and not self.stop.is_latched()

    def obeys(self):
        """The interlock. A turbine that is locked or told to stop accepts commands, and follows none."""
        return self.is_running() and not self.locks.holders and not self.is_told_to_stop

    def watchdog_counts(self):
        return (self.empty.on_time, self.without_majority.on_time) if self.is_running() else (0, 0)

    def open(self, cycle):
        self.cycle, self.ballots, self.pair, self.stop_requested = cycle, {}, None, False
        self.stop.open(cycle)

    def offer(self, ballot, sender):
        if sender in self.ballots or not self._passes(ballot):
            return
        self.ballots[sender] = ballot
        self._look_for_pair(ballot, ballot.epoch)

    def offer_safe_stop(self, cycle):
        if cycle == self.cycle and not self.stop.is_latched():
            self.stop_requested = True

    def close(self, sampled_on_time):
        if self.cycle is None:
            return
        for ballot in self.ballots.values():
            self._look_for_pair(ballot, ballot.successor)
        self.without_majority.add(sampled_on_time)
        self.without_majority.lower_to(self.cycle - self.last_pair)
        if not self.pair:
            self.stop.majority_cycles = 0
            self._choose_deputy()
        if self.accepted_cycle != self.cycle:
            self._close_without_command(sampled_on_time)
        self.cycle = None

    def conduct(self):
        """How each replica voted in the last cycle that was opened."""
        obeyed = self.pair and self.ballots[self.pair.epoch % 3]
        return tuple(
            ABSTAINED if ballot is None else MATCHED if ballot == obeyed else UNMATCHED
            for ballot in map(self.ballots.get, range(3))
        )

    def pass_unopened(self, next_cycle):
        """For a cycle's length in which none may be opened. It counts like a late cycle."""
        self.stop.pass_unopened(next_cycle)
        if self.is_running():
            self._count_empty_cycle(next_cycle, sampled_on_time=False)

    def _look_for_pair(self, ballot, epoch):
        """Two equal ballots are a pair under an epoch if one of them is from that epoch's leader."""
        voters = [index for index, each in self.ballots.items() if each == ballot]
        if not self.pair and len(voters) >= 2 and epoch % 3 in voters:
            self._obey_pair(ballot._replace(epoch=epoch))

    def _obey_pair(self, command):
        ends_outage = command.cycle - self.last_pair > LATE_WATCHDOG_CYCLES
        self.pair, self.last_pair, self.epoch = command, command.cycle, command.epoch
        if command.locks.changed >= self.locks.changed or not self.locks.holders:
            self.locks = command.locks
        self.is_told_to_stop = command.stop
        self.run.law_may_hold_stop = command.law_may_hold_stop
        if self.run.finds_unproven(command.last_run, command.is_run_saved):
            self.stop.latch_unproven(command)
        if ends_outage:
            self.stop.outlast_restart(command)
        if self.run.is_admitted and self.stop.permits(command):
            self._accept(command, from_deputy=False)

    def _choose_deputy(self):
        if not self.run.is_admitted or self.stop.is_latched() or self.without_majority.has_expired():
            return
        if len(self.ballots) == 1 and self.cycle - self.last_pair <= self.horizon_cycles:
            [command] = self.ballots.values()
            self.deputy_commands += 1
            self.is_told_to_stop |= command.stop
            self._accept(command, from_deputy=True)

    def _close_without_command(self, sampled_on_time):
        if self.stop_requested:
            self.stop.begin(self.cycle, NO_MAJORITY)
        elif self.is_running():
            self._count_empty_cycle(self.cycle, sampled_on_time)

    def _count_empty_cycle(self, cycle, sampled_on_time):
        self.empty.add(sampled_on_time)
        if self.empty.has_expired() or self.without_majority.has_expired():
            self.stop.begin(cycle, WATCHDOG)

    def _passes(self, ballot):
        ceiling = 10 * (self.cycle + 2)
        return ballot.cycle == self.cycle and self.epoch <= ballot.epoch < ballot.successor < ceiling

    def _accept(self, command, from_deputy):
        self.command, self.empty = command, MissCounter()
        self.accepted_cycle = command.cycle
        self.log("accepted", from_deputy=from_deputy, **command._asdict())
        if command.trip:
            self.stop.trip(self.cycle, CAUSE_OF_TRIP[command.trip])
