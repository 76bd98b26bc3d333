"""Which instances the example turbine listens to, by the rules of spec/turbine-wire.md."""

import unittest

import frames
from assignment import AssignedLinks
from ballots import ballot

OWN_INCARNATION, SCHEDULE, UNIT = 77, 5, 0
SPARE, OTHER_SPARE = 3, 4
PLANNED, MOVED = (0, (0, 1, 2)), (900, (0, 1, SPARE))


def key_of(index, host):
    return bytes([index, host] * 8)


REPLICAS = [
    {
        "seat": index,
        "host": host,
        "holds_at_first": host == index,
        "on_spare": host != index,
        "address": f"10.0.0.{host}:4000",
        "key": key_of(index, host).hex(),
    }
    for index in range(3)
    for host in (index, SPARE, OTHER_SPARE)
]


class AssignmentTest(unittest.TestCase):
    def setUp(self):
        self.links = AssignedLinks(REPLICAS, OWN_INCARNATION, PLANNED)
        self.sequence = 0

    def delivers(self, index, host, assignment, key=None, incarnation=OWN_INCARNATION, life=0, process=100):
        self.sequence += 1
        route = SCHEDULE, UNIT, index, UNIT, frames.TURBINE_INDEX, host, 4000
        sequences = process + host, self.sequence, incarnation, self.links.all[index, host].count_send(0)
        header = frames.Header(frames.MARK, False, frames.FORMAT, *route, *sequences, 0, 0, frames.SYNCHRONIZED, host, 0)
        row = frames.pack_row(UNIT, frames.Row(life, 0, False, assignment, frames.TIME_ONLY, b""))
        frame = frames.unseal(frames.seal(header, row, key or key_of(index, host)), SCHEDULE, UNIT, self.links.all)
        link = self.links.all[index, host]
        return frame is not None and link.admit(frame.header, self.sequence) and self.links.admit(*frame.rows, link)

    def test_a_row_of_an_earlier_life_is_dropped_until_the_process_restarts(self):
        self.assertTrue(self.delivers(0, 0, PLANNED, life=2))
        self.assertFalse(self.delivers(0, 0, MOVED, life=1))
        self.assertEqual(self.links.assignment, PLANNED)
        self.assertTrue(self.delivers(0, 0, PLANNED, life=0, process=200))

    def test_a_candidate_is_ignored_until_an_assigned_replica_announces_its_move(self):
        self.assertFalse(self.delivers(2, SPARE, PLANNED))
        self.assertTrue(self.delivers(2, 2, PLANNED))
        self.assertTrue(self.delivers(0, 0, MOVED))
        self.assertTrue(self.delivers(2, SPARE, MOVED))
        self.assertFalse(self.delivers(2, OTHER_SPARE, MOVED))

    def test_the_old_instance_is_ignored_and_told_of_the_move(self):
        self.delivers(2, 2, PLANNED)
        self.delivers(0, 0, MOVED)
        self.assertFalse(self.delivers(2, 2, MOVED))
        self.assertFalse(self.links.all[2, 2].is_behind)
        self.assertFalse(self.delivers(2, 2, PLANNED))
        self.assertTrue(self.links.all[2, 2].is_behind)
        self.assertEqual(self.links.assignment, MOVED)

    def test_a_spare_cannot_assign_itself_or_impersonate_the_assigned_instance(self):
        self.assertFalse(self.delivers(2, SPARE, MOVED))
        self.assertFalse(self.delivers(2, 2, MOVED, key=key_of(2, SPARE)))
        self.assertEqual(self.links.assignment, PLANNED)

    def test_an_assigned_spare_is_trusted_and_so_is_a_host_that_gets_its_replica_back(self):
        self.delivers(0, 0, MOVED)
        self.assertTrue(self.delivers(2, SPARE, (950, (0, OTHER_SPARE, SPARE))))
        self.assertTrue(self.delivers(1, 1, (990, (0, 1, SPARE))))

    def test_no_move_is_taken_from_a_stale_frame_or_to_a_host_without_a_link(self):
        self.delivers(0, 0, MOVED, incarnation=OWN_INCARNATION - 1)
        self.assertTrue(self.delivers(0, 0, (900, (0, 1, 9))))
        self.assertEqual(self.links.assignment, PLANNED)

    def test_a_learner_has_a_seat_of_its_own_until_a_pair_seats_it(self):
        learner = self.links.all[2, SPARE]
        self.assertIsNone(self.links.follow(ballot(899, 30, learner=(2, SPARE))))
        self.assertTrue(self.delivers(2, SPARE, PLANNED) and self.delivers(2, 2, PLANNED))
        self.assertEqual(self.links.seats()[2:], [self.links.all[2, 2], learner])
        self.assertEqual(self.links.follow(ballot(900, 30, seated=MOVED)), 2)
        self.assertEqual(self.links.seats()[2:], [learner])
        self.assertFalse(self.delivers(2, 2, PLANNED))

    def test_no_row_moves_a_replica_while_pairs_come(self):
        self.links.has_pairs = True
        self.assertTrue(self.delivers(0, 0, MOVED))
        self.assertEqual(self.links.assignment, PLANNED)

    def test_a_saved_move_holds_from_the_start(self):
        self.links = AssignedLinks(REPLICAS, OWN_INCARNATION, [900, [0, 1, SPARE]])
        self.assertFalse(self.delivers(2, 2, PLANNED))
        self.assertTrue(self.delivers(2, SPARE, MOVED))


if __name__ == "__main__":
    unittest.main()
