"""The fence: at most one command a cycle, none from a deposed leader, and a stop if none come."""

from collections import namedtuple

NO_MAJORITY, WATCHDOG, OVERSPEED, BAD_SENSOR = range(1, 5)
CAUSE_OF_TRIP = {1: OVERSPEED, 2: BAD_SENSOR}
WATCHDOG_CYCLES = 4
LATE_WATCHDOG_CYCLES = 16

Latch = namedtuple("Latch", "since cause")
UNLATCHED = Latch(0, 0)


class Fence:
    """Is offered only what arrived within the open cycle. Tells `log` what it decides."""

    def __init__(self, log, latch=UNLATCHED, secured=(0, 0)):
        self.log = log
        self.latch = latch
        self.secured = secured  # formation, revision
        self.epoch = 0
        self.cycle = None  # the open one
        self.command = None  # the one to obey
        self.accepted_cycle = 0
        self.empty_cycles = 0
        self.uncommanded_cycles = 0  # late ones too
        self.used_reserve = False
        self.reserve = None
        self.holds_safe_stop = False

    def open(self, cycle):
        self.cycle, self.reserve, self.holds_safe_stop = cycle, None, False

    def offer_command(self, command, seat):
        if command.epoch % 3 == seat and self._judge(command):
            self._accept(command, used_reserve=False)

    def offer_reserve(self, command):
        if self._judge(command) and (not self.reserve or command.epoch > self.reserve.epoch):
            self.reserve = command

    def offer_safe_stop(self, cycle):
        if cycle == self.cycle and self.latch == UNLATCHED:
            self.holds_safe_stop = True

    def close(self, sampled_on_time):
        if self.cycle not in (None, self.accepted_cycle):
            self._close_without_command(sampled_on_time)
        self.cycle = None

    def _close_without_command(self, sampled_on_time):
        if self.reserve:
            self._accept(self.reserve, used_reserve=True)
        elif self.holds_safe_stop:
            self._stop(NO_MAJORITY)
        elif self.latch == UNLATCHED and self.command:
            self.empty_cycles += sampled_on_time
            self.uncommanded_cycles += 1
            if (
                self.empty_cycles == WATCHDOG_CYCLES
                or self.uncommanded_cycles == LATE_WATCHDOG_CYCLES
            ):
                self._stop(WATCHDOG)

    def _judge(self, command):
        """Whether it passes. One that fails only for the latch still says what is secured."""
        if not (
            command.cycle == self.cycle
            and self.epoch <= command.epoch < 10 * (self.cycle + 2)
            and self.accepted_cycle != self.cycle
        ):
            return False
        self.secured = max(self.secured, (command.secured_formation, command.secured_revision))
        return self.latch == UNLATCHED or command.released_stop == self.latch.since

    def _accept(self, command, used_reserve):
        self.command, self.used_reserve = command, used_reserve
        self.accepted_cycle, self.epoch = command.cycle, command.epoch
        self.empty_cycles, self.uncommanded_cycles, self.latch = 0, 0, UNLATCHED
        self.log("accepted", used_reserve=used_reserve, **command._asdict())
        if command.trip:
            self._stop(CAUSE_OF_TRIP[command.trip])

    def _stop(self, cause):
        self.latch, self.empty_cycles = Latch(self.cycle, cause), 0
        self.log("latched", cycle=self.cycle, cause=cause)
