"""The rehearsal's checks of a replaced host can fail."""

import pathlib
import struct
import sys
import tempfile
import unittest

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "bench" / "maintenance"))
from verdict import Setpoints, is_sponsored, new_life

KILLED, STARTED, ADMITTED, NEWCOMER = 10, 20, 25, 2


def decided(first):
    return {cycle: f"hash {cycle}" for cycle in range(first, 40)}


def event(name, seat, cycle):
    return {"event": name, "replica": seat, "cycle": cycle}


def slot(sequence, revision, limit_w):
    return struct.pack("<8xHQIQQi", 2, sequence, 20, 0, revision, limit_w).ljust(4096, b"\0")


class AnAdmission(unittest.TestCase):
    def test_needs_both_survivors_and_a_newcomer_that_waits_and_then_agrees(self):
        def passes(survivor=decided(KILLED), newcomer=decided(ADMITTED)):
            return is_sponsored((decided(KILLED), survivor, newcomer), NEWCOMER, STARTED, ADMITTED)

        self.assertTrue(passes())
        self.assertFalse(passes(survivor=decided(ADMITTED)))
        self.assertFalse(passes(newcomer=decided(ADMITTED - 1)))
        self.assertFalse(passes(newcomer=decided(ADMITTED) | {30: "another"}))
        self.assertFalse(passes(newcomer={}))

    def test_is_none_if_a_survivor_started_too(self):
        life = [event("started", NEWCOMER, STARTED), event("admitted", NEWCOMER, ADMITTED)]
        self.assertEqual(new_life(life, NEWCOMER, KILLED), (STARTED, ADMITTED))
        self.assertIsNone(new_life(life[:1], NEWCOMER, KILLED))
        self.assertIsNone(new_life([event("started", 0, STARTED), *life], NEWCOMER, KILLED))

    def test_leaves_the_saved_revision_and_its_limit_on_the_disk(self):
        with tempfile.NamedTemporaryFile() as empty_log:
            setpoints = Setpoints(pathlib.Path(empty_log.name))
        setpoints.saved[0] = [(7, 300_007, ADMITTED), (8, 300_008, ADMITTED + 1)]
        older = slot(1, 6, 300_006)
        self.assertTrue(setpoints.are_in(older + slot(2, 7, 300_007), 0, ADMITTED))
        self.assertFalse(setpoints.are_in(older + slot(2, 7, 300_000), 0, ADMITTED))
        self.assertFalse(setpoints.are_in(older + bytes(4096), 0, ADMITTED))


if __name__ == "__main__":
    unittest.main()
