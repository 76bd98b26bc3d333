"""A latched stop, and the two ways out of one: an operator's restart, and ride-through."""

from collections import namedtuple

NO_MAJORITY, WATCHDOG, OVERSPEED, BAD_SENSOR, FAULTY_LAW, UNPROVEN = range(1, 7)
CAUSE_OF_TRIP = {1: OVERSPEED, 2: BAD_SENSOR, 3: FAULTY_LAW}

CYCLES_TO_RELEASE = 3
FULL_BUDGET_NS = 10_000_000_000
FIXED_COST_NS = 200_000_000

Latch = namedtuple("Latch", "since cause recoverable")
UNLATCHED = Latch(0, 0, False)


class Stop:
    def __init__(self, log, config, saved=UNLATCHED):
        self.log = log
        self.cycle_ns, self.ride_through_ns = config["cycle_ns"], config["ride_through_ns"]
        self.latch = Latch(*saved[:2], recoverable=False)
        self.generation = 0  # of the last majority command accepted
        self.majority_cycles = 0  # in a row, during this stop
        self.lasted_ns = 0  # from the beginning of this stop to the last wake
        self.budget_ns = FULL_BUDGET_NS
        self.last_opened = 0
        self.ride_throughs = 0

    def is_latched(self):
        return self.latch != UNLATCHED

    def pass_time(self, passed_ns):
        self.lasted_ns += passed_ns

    def open(self, cycle):
        earned_ns = (cycle - self.last_opened) * self.cycle_ns // 6
        self.budget_ns, self.last_opened = min(self.budget_ns + earned_ns, FULL_BUDGET_NS), cycle
        self._grow_older(cycle)

    def pass_unopened(self, next_cycle):
        self._grow_older(next_cycle)

    def _grow_older(self, cycle):
        age_ns = self._age_ns(cycle)
        if age_ns > self.ride_through_ns or age_ns + FIXED_COST_NS > self.budget_ns:
            self._end_ride_through(cycle)

    def begin(self, cycle, cause):
        if not self.is_latched():
            self._latch(Latch(cycle, cause, self.ride_through_ns > 0 and self.generation != 0))

    def trip(self, cycle, cause):
        if self.latch.cause not in CAUSE_OF_TRIP.values():
            self._latch(Latch(cycle, cause, False))

    def latch_unproven(self, command):
        """A saved stop stays, unless it is an old one that the command would release."""
        if not self.is_latched() or self.latch.recoverable or self.latch.since == command.released_stop:
            self._latch(Latch(command.cycle, UNPROVEN, False))

    def outlast_restart(self, command):
        """A restart from before an outage must not act after it, so the stop gets a new name."""
        needs_restart = self.is_latched() and not self.latch.recoverable
        if needs_restart and command.released_stop == self.latch.since:
            self._latch(self.latch._replace(since=command.cycle))

    def permits(self, command):
        """Takes the first majority command of a cycle, which may release the stop."""
        if self.is_latched() and command.released_stop != self.latch.since:
            if not self._rides_through(command):
                return False
            self.budget_ns -= self._age_ns(command.cycle) + FIXED_COST_NS
            self.ride_throughs += 1
        self.latch, self.generation = UNLATCHED, command.generation
        return True

    def _rides_through(self, command):
        if command.trip:
            self.trip(command.cycle, CAUSE_OF_TRIP[command.trip])
        too_late = self.lasted_ns + self.cycle_ns > self.ride_through_ns
        if too_late or command.generation != self.generation:
            self._end_ride_through(command.cycle)
        self.majority_cycles += 1
        return self.latch.recoverable and self.majority_cycles == CYCLES_TO_RELEASE

    def _age_ns(self, cycle):
        return max((cycle - self.latch.since) * self.cycle_ns, self.lasted_ns)

    def _latch(self, latch):
        self.latch, self.majority_cycles, self.lasted_ns = latch, 0, 0
        self.log("latched", cycle=latch.since, cause=latch.cause, recoverable=latch.recoverable)

    def _end_ride_through(self, cycle):
        if self.latch.recoverable:
            self.latch = self.latch._replace(recoverable=False)
            self.log("unrecoverable", cycle=cycle)
