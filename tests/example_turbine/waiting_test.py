"""The example turbine while its clock or its disk lets it open no cycle, with no sockets."""

import unittest
from unittest import mock

import frames
import turbine
from ballots import ballot, vote
from disk import NOTHING
from stop import OVERSPEED, WATCHDOG, Latch

CYCLE_NS = 10**7
CONFIG = {
    "cycle_ns": CYCLE_NS,
    "phase_ns": 0,
    "slot_ns": 10**6,
    "clock_bound_ns": 250_000,
    "drift_ppm": 200,
    "horizon_cycles": 0,
    "ride_through_ns": 50 * CYCLE_NS,
    "type": "0",
}
LAST = 200
HEADER = mock.Mock(incarnation=9, to_unit=0, time_ns=0, state=frames.SYNCHRONIZED)


def row(kind=frames.TIME_ONLY, content=None, lead_ns=0, is_unreserved=False):
    return frames.Row(0, lead_ns, is_unreserved, None, kind, content)


class WaitingTest(unittest.TestCase):
    """The turbine has run up to cycle LAST, on a disk that has saved nothing."""

    def setUp(self):
        self.now_ns = 0
        self.enterContext(mock.patch("time.clock_gettime_ns", lambda _clock: self.now_ns))
        for name in ("turbine.Port", "turbine.log", "turbine.Turbine.sample"):
            self.enterContext(mock.patch(name))
        self.turbine = turbine.Turbine(CONFIG, mock.Mock(on_disk=NOTHING, asked=NOTHING))
        self.turbine.clock.state = frames.SYNCHRONIZED
        self.turbine.reserved_until_ns = turbine.LONGEST_ALONE_NS  # as by a replica's frame at time 0
        self.fence = self.turbine.fence
        self.fence.run.is_admitted = True
        self.turbine.links.follow.return_value = None
        for cycle in range(1, LAST + 1):
            self.turbine.begin(cycle)
            for sender in 0, 1:
                self.fence.offer(ballot(cycle, 3), sender)
            self.turbine.close()

    def wake(self, cycle, times=1):
        for _ in range(times):
            self.turbine.begin(cycle)
            self.now_ns += CYCLE_NS
            self.turbine.close()

    def vote(self, cycle, seats, arrived_in=None, **fields):
        self.turbine.begin(cycle)
        content = vote(cycle, ballot=ballot(cycle, 3), **{"run": self.turbine.samples.run, **fields})
        arrived_ns = (arrived_in or cycle) * CYCLE_NS - self.turbine.clock.correction_ns
        for seat in seats:
            self.turbine.receive(HEADER, row(frames.VOTE, content), seat, arrived_ns, 1)
        self.turbine.close()

    def test_the_watchdog_stops_it_and_the_stop_grows_old(self):
        self.wake(LAST - 90, times=15)
        self.assertFalse(self.fence.stop.is_latched())
        self.wake(LAST - 75)
        self.assertEqual(self.fence.stop.latch, Latch(LAST + 1, WATCHDOG, True))
        self.wake(LAST - 74, times=51)
        self.assertEqual(self.fence.stop.latch, Latch(LAST + 1, WATCHDOG, False))

    def test_it_trips_on_overspeed(self):
        self.turbine.rotor.speed_rad_s = 2.0
        self.wake(LAST - 90)
        self.assertEqual(self.fence.stop.latch, Latch(LAST + 1, OVERSPEED, False))

    def test_it_goes_on_unsaved_after_a_stall(self):
        self.now_ns += 10_000 * CYCLE_NS
        self.wake(LAST + 10_000)
        self.assertEqual(self.turbine.last_opened, LAST + 10_000)

    def test_it_follows_its_units_leap_only_while_the_log_has_no_base(self):
        for self.turbine.samples.base, goal in (5, 0), (None, 9_000):
            before = self.turbine.cycle_at(self.now_ns)
            self.turbine.leap(LAST + 2, LAST + 9_002, LAST + 2)
            self.assertEqual(self.turbine.cycle_at(self.now_ns) - before, goal)

    def test_it_takes_a_replicas_lead_only_while_the_log_has_no_base_and_never_lowers_its_own(self):
        for self.turbine.samples.base, told, expected in (5, 70, 0), (None, 70, 70), (None, 30, 70):
            self.turbine.receive(HEADER, row(lead_ns=told * CYCLE_NS), 0, 0, 1)
            self.assertEqual(self.turbine.clock.lead_ns, expected * CYCLE_NS)

    def test_it_goes_back_to_its_saved_lead_only_if_array_time_is_behind_its_cycles(self):
        lead_ns = 9_000 * CYCLE_NS
        saved = NOTHING._replace(cycle=10_000, lead_ns=lead_ns)
        for array_cycle, expected in (1_200, lead_ns), (370_000, 0):
            restarted = turbine.Turbine(CONFIG, mock.Mock(on_disk=saved, asked=saved))
            restarted.clock.state, restarted.clock.correction_ns = frames.SYNCHRONIZED, array_cycle * CYCLE_NS
            restarted.recall_lead()
            self.assertEqual(restarted.clock.lead_ns, expected)

    def test_only_a_row_whose_cycles_are_reserved_lets_it_open_them(self):
        for is_unreserved in True, False:
            self.turbine.reserved_until_ns = 0
            self.turbine.receive(HEADER, row(is_unreserved=is_unreserved), 0, 0, 1)
            self.assertEqual(self.turbine.may_open(LAST + 1), not is_unreserved)

    def test_durable_rises_during_a_stop_and_never_falls(self):
        self.fence.stop.trip(LAST, OVERSPEED)
        for cycle, revision in (LAST + 1, 7), (LAST + 2, 6):
            self.vote(cycle, seats=(0, 1), saved=(50, revision))
            self.assertEqual(self.fence.durable, (50, 7))

    def test_no_ballot_counts_if_it_is_late_a_learners_or_of_another_run(self):
        self.vote(LAST + 1, seats=(0, 1), arrived_in=LAST + 2)
        self.vote(LAST + 2, seats=(0, 3))
        self.vote(LAST + 3, seats=(0, 1), run=(0, 0))
        self.assertEqual(self.fence.last_pair, LAST)
        self.vote(LAST + 4, seats=(0, 1))
        self.assertEqual(self.fence.last_pair, LAST + 4)

    def test_it_does_not_leap_unsaved(self):
        self.wake(LAST + 10_000)
        self.assertEqual(self.turbine.last_opened, LAST)

    def test_it_skips_no_cycles_unsaved_while_it_is_unsynchronized(self):
        self.turbine.clock.state = frames.UNSYNCHRONIZED
        self.now_ns += 10 * CYCLE_NS
        self.wake(LAST + 10)
        self.assertEqual(self.turbine.last_opened, LAST)


if __name__ == "__main__":
    unittest.main()
