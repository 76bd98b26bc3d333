"""Whom the example turbine listens to, by the rules of docs/turbine-interface.md."""

import unittest

import frames
from seats import Seats

OWN_LIFE, SCHEDULE, UNIT = 77, 5, 0
SPARE, OTHER_SPARE = 3, 4
PLANNED, MOVED = (0, (0, 1, 2)), (900, (0, 1, SPARE))


def key_of(seat, host):
    return bytes([seat, host] * 8)


REPLICAS = [
    {
        "seat": seat,
        "host": host,
        "holds_at_first": host == seat,
        "on_spare": host != seat,
        "address": f"10.0.0.{host}:4000",
        "key": key_of(seat, host).hex(),
    }
    for seat in range(3)
    for host in (seat, SPARE, OTHER_SPARE)
]


class SeatsTest(unittest.TestCase):
    def setUp(self):
        self.seats = Seats(REPLICAS, OWN_LIFE, PLANNED)
        self.sequence = 0

    def delivers(self, seat, host, assignment, key=None, life=OWN_LIFE):
        self.sequence += 1
        route = frames.FORMAT, SCHEDULE, UNIT, seat, UNIT, frames.TURBINE_SEAT, host, 4000
        lives = 100 + host, self.sequence, life, 1
        since, hosts = assignment
        header = frames.Header(*route, *lives, 0, 0, frames.SURE, host, since, *hosts)
        datagram = frames.seal(header, frames.TIME_ONLY, b"", key or key_of(seat, host))
        frame = frames.unseal(datagram, SCHEDULE, UNIT, self.seats.links)
        return frame is not None and self.seats.admit(frame, self.sequence)

    def test_a_candidate_is_ignored_until_a_holder_tells_of_its_move(self):
        self.assertFalse(self.delivers(2, SPARE, PLANNED))
        self.assertTrue(self.delivers(2, 2, PLANNED))
        self.assertTrue(self.delivers(0, 0, MOVED))
        self.assertTrue(self.delivers(2, SPARE, MOVED))
        self.assertFalse(self.delivers(2, OTHER_SPARE, MOVED))

    def test_the_old_holder_is_ignored_and_told_of_the_move(self):
        self.delivers(2, 2, PLANNED)
        self.delivers(0, 0, MOVED)
        self.assertFalse(self.delivers(2, 2, MOVED))
        self.assertIsNone(self.seats.links[2, 2].to_greet)
        self.assertFalse(self.delivers(2, 2, PLANNED))
        self.assertIsNotNone(self.seats.links[2, 2].to_greet)
        self.assertEqual(self.seats.assignment, MOVED)

    def test_a_spare_cannot_give_itself_a_seat_or_pass_for_the_holder(self):
        self.assertFalse(self.delivers(2, SPARE, MOVED))
        self.assertFalse(self.delivers(2, 2, MOVED, key=key_of(2, SPARE)))
        self.assertEqual(self.seats.assignment, PLANNED)

    def test_a_spare_that_holds_a_seat_is_believed_and_so_is_a_host_that_gets_it_back(self):
        self.delivers(0, 0, MOVED)
        self.assertTrue(self.delivers(2, SPARE, (950, (0, OTHER_SPARE, SPARE))))
        self.assertTrue(self.delivers(1, 1, (990, (0, 1, SPARE))))

    def test_no_move_is_taken_from_a_stale_frame_or_to_a_host_without_a_link(self):
        self.delivers(0, 0, MOVED, life=OWN_LIFE - 1)
        self.assertTrue(self.delivers(0, 0, (900, (0, 1, 9))))
        self.assertEqual(self.seats.assignment, PLANNED)

    def test_only_a_holder_can_sign_a_command(self):
        def is_signed_by(host):
            command = bytes(frames.COMMAND_FIELDS.size)
            fields = command + b"\2" + frames.tag(command, key_of(2, host))
            return frames.parse_majority_command(fields, self.seats.keys()) is not None

        self.assertEqual((is_signed_by(2), is_signed_by(SPARE)), (True, False))
        self.delivers(0, 0, MOVED)
        self.assertEqual((is_signed_by(2), is_signed_by(SPARE)), (False, True))

    def test_a_saved_move_holds_from_the_start(self):
        self.seats = Seats(REPLICAS, OWN_LIFE, [900, [0, 1, SPARE]])
        self.assertFalse(self.delivers(2, 2, PLANNED))
        self.assertTrue(self.delivers(2, SPARE, MOVED))


if __name__ == "__main__":
    unittest.main()
