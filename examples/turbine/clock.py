"""Array time: the turbine's own oscillator, corrected towards its replicas' clocks."""

from collections import namedtuple
from itertools import combinations

from frames import COLD, SURE, UNSURE

READING_LIFE_CYCLES = 25
LONGEST_STEP_BACK_NS = 1_000_000_000

Reading = namedtuple("Reading", "offset_ns error_ns state arrived_ns")


class Clock:
    def __init__(self, charter, correction_ns):
        self.bound_ns = charter["clock_bound_ns"]
        self.drift_ppm = charter["drift_ppm"]
        self.reading_life_ns = READING_LIFE_CYCLES * charter["cycle_ns"]
        self.correction_ns = correction_ns
        self.state = COLD
        self.unsure_cycles = 0
        self.readings = {}  # by seat

    def at(self, oscillator_ns):
        return oscillator_ns + self.correction_ns

    def read(self, header, left_ns, arrived_ns):
        """Learns from a frame that echoes the one that left at `left_ns`."""
        half_trip_ns = (arrived_ns - left_ns - header.held_ns) // 2
        offset_ns = header.time_ns + half_trip_ns - self.at(arrived_ns)
        error_ns = max(half_trip_ns, 0) + 2 * self.drift_ppm * header.held_ns // 1_000_000
        if error_ns <= self.bound_ns:
            self.readings[header.from_seat] = Reading(offset_ns, error_ns, header.state, arrived_ns)

    def steer(self, now_ns, earliest_ns):
        """Is called once a cycle. A cold clock will not step to before `earliest_ns`."""
        warm = [
            reading
            for reading in self.readings.values()
            if reading.state != COLD and now_ns - reading.arrived_ns <= self.reading_life_ns
        ]
        if self.state == COLD:
            self._join(warm, earliest_ns - self.at(now_ns))
            return
        close = sum(abs(reading.offset_ns) + reading.error_ns <= self.bound_ns for reading in warm)
        self.state = SURE if close >= 2 else UNSURE
        self.unsure_cycles = 0 if self.state == SURE else self.unsure_cycles + 1
        if self.unsure_cycles < 3 or not self._rejoin(warm):
            self._converge(warm)

    def _join(self, warm, lowest_step_ns):
        step_ns = max((reading.offset_ns for reading in warm), default=None)
        if step_ns is None:
            return
        if step_ns >= lowest_step_ns:
            self._correct(step_ns)
        self.state = UNSURE

    def _converge(self, warm):
        middle = sorted([0] + [reading.offset_ns for reading in warm])[1:-1]
        if middle:
            mean_ns = sum(middle) // len(middle)
            self._correct(max(-self.bound_ns, min(mean_ns, self.bound_ns)) // 5)

    def _rejoin(self, warm):
        offsets = sorted(reading.offset_ns for reading in warm if reading.state == SURE)
        for low, high in combinations(offsets, 2):
            to_one_side = low > self.bound_ns // 4 or high < -self.bound_ns // 4
            if to_one_side and high - low <= self.bound_ns and low >= -LONGEST_STEP_BACK_NS:
                self._correct((low + high) // 2)
                return True
        return False

    def _correct(self, step_ns):
        self.correction_ns += step_ns
        self.readings = {
            seat: reading._replace(offset_ns=reading.offset_ns - step_ns)
            for seat, reading in self.readings.items()
        }
