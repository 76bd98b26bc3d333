"""The example turbine's log against the rules of spec/turbine-wire.md, with no sockets."""

import struct
import unittest

import frames
from ballots import RUN, ballot, vote
from frames import ABSTAINED, MATCHED, UNMATCHED, Pair, Poll
from sample_log import SampleLog

NOBODY, ALL = (ABSTAINED,) * 3, (MATCHED,) * 3
BASE = 5
LEARNER = 3


class LogCase(unittest.TestCase):
    def setUp(self):
        self.log = SampleLog(50, RUN.incarnation, saved_by=0, tag=7)
        self.entry_bytes, self.may_ride_through = 40, False
        self.log.append(100, b"", False)

    def hear(self, *seats, ahead=1, **fields):
        for seat in seats:
            self.log.hear(seat, vote(**{"cycle": self.log.cycle, **fields}), 10 + seat, ahead)

    def pass_cycles(self, count=1, pair=None, conduct=NOBODY):
        for _ in range(count):
            self.log.close(pair, conduct)
            cycle = self.log.cycle + 1
            start = cycle.to_bytes(self.entry_bytes, "little")
            self.log.append(cycle, start, self.may_ride_through)

    def begin(self):
        self.hear(0, 1, 2, base=BASE)
        self.pass_cycles()


class RunTest(LogCase):
    def test_a_base_takes_two_replicas_that_name_it_for_this_run_and_cycle(self):
        others = {"base": BASE + 1}, {"cycle": 99}, {"run": RUN._replace(number=2)}
        for seat, fields in (LEARNER, {}), (0, {}), *((1, other) for other in others):
            self.hear(0, base=BASE)
            self.hear(seat, **{"base": BASE, **fields})
            self.pass_cycles()
        self.assertEqual((self.log.base, self.log.place), (None, 0))
        self.hear(1, 2, base=BASE)
        self.pass_cycles()
        self.assertEqual((self.log.base, self.log.place), (BASE, 1))
        self.assertEqual(self.log.poll, Poll(Pair(BASE, 0), [ABSTAINED, MATCHED, MATCHED]))

    def test_only_a_run_without_a_base_is_outbid(self):
        self.hear(0, outbid=7)
        self.pass_cycles()
        self.hear(0, 1, run=self.log.run, base=BASE)
        self.pass_cycles()
        self.hear(2, run=self.log.run, outbid=20)
        self.pass_cycles()
        self.assertEqual(self.log.run.number, 8)

    def test_one_new_run_opens_when_the_log_no_longer_reaches_the_last_pair(self):
        self.begin()
        self.pass_cycles(pair=ballot(101, 30), conduct=ALL)
        self.pass_cycles(255)
        self.assertEqual(self.log.run, RUN)
        for cycles in 1, 1000:
            self.pass_cycles(cycles)
            self.assertEqual((self.log.run.number, self.log.base, self.log.entries), (2, None, {}))

    def test_two_replicas_get_a_new_run_unless_the_stop_may_be_ridden_through(self):
        for may, seats, number in (0, [0, 3], 1), (0, [0, 1], 2), (1, [0, 1], 1), (1, [0, 1, 2], 2):
            self.setUp()
            self.begin()
            self.may_ride_through = may
            self.hear(*seats, asks_for_run=True)
            self.pass_cycles()
            self.assertEqual(self.log.run.number, number)


class EntryTest(LogCase):
    def setUp(self):
        super().setUp()
        self.begin()

    def backlogs(self, wanted, silent_cycles=1):
        self.hear(0, wanted=wanted)
        self.pass_cycles(silent_cycles)
        *backlogs, (kind, _) = self.log.messages_for(0, b"")
        self.assertEqual(kind, frames.SAMPLE)
        return [(struct.unpack_from("<12xQ", fields)[0], fields[22:]) for _, fields in backlogs]

    def test_only_the_obeyed_leaders_note_is_logged(self):
        for pair, note in (ballot(0, 30), b"0"), (ballot(0, 31), b"1"), (None, b""):
            for seat in range(3):
                self.hear(seat, ballot=ballot(0, 30), note=str(seat).encode())
            self.pass_cycles(pair=pair, conduct=ALL)
            end = frames.pack_bytes(note) + frames.NO_MEASUREMENTS + frames.NO_TEST
            end += frames.NO_HARMLESS_STOP
            self.assertTrue(self.log.entries[self.log.place].endswith(end))

    def test_an_entry_names_the_replicas_that_were_heard_and_follow_the_log(self):
        self.hear(0, wanted=2)
        self.hear(1, wanted=0)
        self.pass_cycles()
        self.assertEqual(self.log.packed_poll, frames.pack_poll(Poll(), [10, 0, 0]))

    def test_durable_is_what_two_of_the_pair_have_saved_in_its_generation(self):
        for seat, saved in enumerate([(50, 9), (50, 7), (60, 8)]):
            self.hear(seat, saved=saved)
        for conduct, saved in (ALL, (50, 7)), ((MATCHED, UNMATCHED, MATCHED), (0, 0)):
            self.pass_cycles(pair=ballot(0, 30), conduct=conduct)
            self.assertEqual(self.log.saved_by_pair(50), saved)

    def test_a_few_missed_entries_go_with_the_sample(self):
        self.assertEqual(self.backlogs(wanted=1), [])
        [(_, sample)] = self.log.messages_for(0, b"")
        earlier = struct.pack("<?Q", True, 1) + frames.pack_bytes(self.log.entries[1])
        no_preface = frames.pack_optional(None)
        tag = struct.pack("<I", 7)
        self.assertTrue(sample.endswith(earlier + frames.NO_MEASUREMENTS + no_preface + tag))

    def test_a_backlog_has_32_entries_or_three_frames_at_most(self):
        self.pass_cycles(50)
        entries = b"".join(self.log.entries[place] for place in range(2, 34))
        self.assertEqual(b"".join(some for _, some in self.backlogs(wanted=2)), entries)
        self.entry_bytes = 700
        self.pass_cycles(30)
        self.assertEqual([first for first, _ in self.backlogs(wanted=60)], [60, 61, 62])

    def test_no_backlog_goes_to_a_replica_that_is_silent_or_has_no_state(self):
        self.pass_cycles(30)
        self.assertEqual(self.backlogs(wanted=2, silent_cycles=4), [])
        self.assertEqual(self.backlogs(wanted=0), [])

    def test_frames_go_twice_after_a_loss_but_not_after_lateness(self):
        for fields, copies in ({"cycle": 1}, 1), ({"ahead": 2}, 2), ({"has_lost_frames": True}, 2):
            self.setUp()
            self.hear(0, **fields)
            self.pass_cycles()
            self.assertEqual(self.log.copies_for(1), copies)

    def test_frames_go_twice_to_a_unit_that_is_down_to_two(self):
        for _ in range(20):
            self.hear(0, 1)
            self.pass_cycles()
        self.assertEqual([self.log.copies_for(seat) for seat in range(3)], [2, 2, 1])


if __name__ == "__main__":
    unittest.main()
