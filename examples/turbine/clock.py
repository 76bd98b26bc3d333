"""Array time: the turbine's own oscillator, corrected towards its replicas' clocks."""

import time
from collections import namedtuple
from itertools import combinations

from frames import COLD, SYNCHRONIZED, UNSYNCHRONIZED

READING_LIFETIME_CYCLES = 25
LONGEST_STEP_BACK_NS = 1_000_000_000

Reading = namedtuple("Reading", "offset_ns error_ns state arrived_ns")


def oscillator_ns() -> int:
    """Not the monotonic clock, which a time daemon may run fast or slow by several percent."""
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Clock:
    def __init__(self, config, correction_ns):
        self.bound_ns = config["clock_bound_ns"]
        self.drift_ppm = config["drift_ppm"]
        self.reading_lifetime_ns = READING_LIFETIME_CYCLES * config["cycle_ns"]
        self.correction_ns = correction_ns
        self.lead_ns = 0  # of the unit's time over array time
        self.state = COLD
        self.unsynchronized_cycles = 0
        self.readings = {}  # by replica index

    def at(self, oscillator_ns):
        return oscillator_ns + self.correction_ns

    def unit_time_at(self, oscillator_ns):
        return self.at(oscillator_ns) + self.lead_ns

    def read(self, header, left_ns, arrived_ns):
        """Cristian's clock reading, from a frame that echoes the one sent at `left_ns`."""
        half_trip_ns = (arrived_ns - left_ns - header.held_ns) // 2
        offset_ns = header.time_ns + half_trip_ns - self.at(arrived_ns)
        error_ns = max(half_trip_ns, 0) + 2 * self.drift_ppm * header.held_ns // 1_000_000
        if error_ns <= self.bound_ns:
            self.readings[header.from_index] = Reading(
                offset_ns, error_ns, header.state, arrived_ns
            )

    def steer(self, now_ns, earliest_ns):
        """Call this once a cycle. A cold clock will not step to before `earliest_ns`."""
        running = [
            reading
            for reading in self.readings.values()
            if reading.state != COLD and now_ns - reading.arrived_ns <= self.reading_lifetime_ns
        ]
        if self.state == COLD:
            self._start_up(running, earliest_ns - self.at(now_ns))
            return
        close = sum(
            abs(reading.offset_ns) + reading.error_ns <= self.bound_ns for reading in running
        )
        self.state = SYNCHRONIZED if close >= 2 else UNSYNCHRONIZED
        self.unsynchronized_cycles = (
            0 if self.state == SYNCHRONIZED else self.unsynchronized_cycles + 1
        )
        if self.unsynchronized_cycles < 3 or not self._resynchronize(running):
            self._slew(running)

    def _start_up(self, running, lowest_step_ns):
        step_ns = max((reading.offset_ns for reading in running), default=None)
        if step_ns is None:
            return
        if step_ns >= lowest_step_ns:
            self._correct(step_ns)
        self.state = UNSYNCHRONIZED

    def _slew(self, running):
        """Moves a fifth of the way to the fault-tolerant average."""
        middle = sorted([0] + [reading.offset_ns for reading in running])[1:-1]
        if middle:
            mean_ns = sum(middle) // len(middle)
            self._correct(max(-self.bound_ns, min(mean_ns, self.bound_ns)) // 5)

    def _resynchronize(self, running):
        """Steps to two synchronized replicas that agree. Returns whether there were two."""
        offsets = sorted(reading.offset_ns for reading in running if reading.state == SYNCHRONIZED)
        for low, high in combinations(offsets, 2):
            to_one_side = low > self.bound_ns // 4 or high < -self.bound_ns // 4
            if to_one_side and high - low <= self.bound_ns and low >= -LONGEST_STEP_BACK_NS:
                self._correct((low + high) // 2)
                return True
        return False

    def _correct(self, step_ns):
        self.correction_ns += step_ns
        self.readings = {
            index: reading._replace(offset_ns=reading.offset_ns - step_ns)
            for index, reading in self.readings.items()
        }
