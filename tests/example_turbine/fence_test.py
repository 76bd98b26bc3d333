"""The example turbine's fence against the rules of docs/turbine-interface.md, with no sockets."""

import unittest

from fence import NO_MAJORITY, OVERSPEED, UNLATCHED, WATCHDOG, Fence, Latch
from frames import Command

CYCLE = 100
EPOCH = 30  # seat 0's


def command(cycle=CYCLE, epoch=EPOCH, **fields):
    return Command(cycle, epoch, *[0] * 9)._replace(**fields)


class FenceTest(unittest.TestCase):
    def setUp(self):
        self.fence = Fence(lambda event, **details: None)
        self.fence.open(CYCLE)

    def pass_cycles(self, count=1, sampled_on_time=True):
        for _ in range(count):
            following = self.fence.cycle + 1
            self.fence.close(sampled_on_time)
            self.fence.open(following)

    def test_only_the_first_command_of_a_cycle_is_obeyed(self):
        self.fence.offer_command(command(), 0)
        self.fence.offer_command(command(epoch=EPOCH + 1), 1)
        self.fence.offer_reserve(command(epoch=EPOCH + 2))
        self.pass_cycles()
        self.assertEqual(self.fence.command, command())

    def test_a_command_for_another_cycle_or_from_another_seat_is_refused(self):
        self.fence.offer_command(command(cycle=CYCLE - 1), 0)
        self.fence.offer_command(command(cycle=CYCLE + 1), 0)
        self.fence.offer_command(command(), 1)
        self.assertIsNone(self.fence.command)

    def test_a_deposed_leader_is_refused(self):
        self.fence.offer_command(command(epoch=EPOCH + 1), 1)
        self.pass_cycles()
        self.fence.offer_command(command(cycle=CYCLE + 1), 0)
        self.assertEqual(self.fence.accepted_cycle, CYCLE)

    def test_a_reserve_waits_for_the_close_and_then_beats_a_safe_stop(self):
        self.fence.offer_safe_stop(CYCLE)
        self.fence.offer_reserve(command())
        self.assertIsNone(self.fence.command)
        self.pass_cycles()
        self.assertEqual(
            (self.fence.command, self.fence.used_reserve, self.fence.latch),
            (command(), True, UNLATCHED),
        )

    def test_the_watchdog_counts_four_empty_cycles_that_were_sampled_on_time(self):
        self.fence.offer_command(command(), 0)
        self.pass_cycles(4)
        self.pass_cycles(5, sampled_on_time=False)
        self.assertEqual(self.fence.latch, UNLATCHED)
        self.pass_cycles()
        self.assertEqual(self.fence.latch, Latch(CYCLE + 9, WATCHDOG))

    def test_the_watchdog_counts_sixteen_cycles_however_late_they_were_sampled(self):
        self.fence.offer_command(command(), 0)
        self.pass_cycles(20, sampled_on_time=False)
        self.assertEqual(self.fence.latch, Latch(CYCLE + 16, WATCHDOG))

    def test_an_epoch_from_beyond_the_next_cycle_is_refused(self):
        self.fence.offer_command(command(epoch=1020), 0)
        self.assertEqual(self.fence.epoch, 0)
        self.fence.offer_command(command(epoch=1019), 2)
        self.assertEqual(self.fence.epoch, 1019)

    def test_secured_rises_during_a_stop_and_never_falls(self):
        self.fence.offer_safe_stop(CYCLE)
        self.pass_cycles()
        self.fence.offer_command(command(CYCLE + 1, secured_formation=50, secured_revision=7), 0)
        self.fence.offer_command(command(CYCLE + 1, released_stop=CYCLE), 0)
        self.assertEqual((self.fence.secured, self.fence.latch), ((50, 7), UNLATCHED))

    def test_the_watchdog_sleeps_until_the_first_command(self):
        self.pass_cycles(10)
        self.assertEqual(self.fence.latch, UNLATCHED)

    def test_only_a_command_that_names_the_stop_lifts_it(self):
        self.fence.offer_safe_stop(CYCLE)
        self.pass_cycles()
        self.fence.offer_command(command(cycle=CYCLE + 1, released_stop=CYCLE - 1), 0)
        self.assertEqual(self.fence.latch, Latch(CYCLE, NO_MAJORITY))
        self.fence.offer_command(command(cycle=CYCLE + 1, released_stop=CYCLE), 0)
        self.assertEqual(self.fence.latch, UNLATCHED)

    def test_a_trip_latches_a_stop(self):
        self.fence.offer_command(command(trip=1), 0)
        self.assertEqual(self.fence.latch, Latch(CYCLE, OVERSPEED))


if __name__ == "__main__":
    unittest.main()
