#!/usr/bin/env python3
"""How the example turbine reads the rows of a frame."""

import struct
import unittest

import frames

RECORDING_WANTED = 29


def row(kind: int, fields: bytes) -> bytes:
    head = struct.pack("<" + frames.ROW_HEAD, frames.FORMAT, 0, 0, False, 0, 0, 1, 2, kind)
    return frames.ROW_PREFIX.pack(7, len(head + fields)) + head + fields


class Rows(unittest.TestCase):
    def test_one_of_an_unknown_kind_costs_no_other(self) -> None:
        rows = row(RECORDING_WANTED, bytes(31)) + row(frames.SAFE_STOP, struct.pack("<QQ", 5, 6))
        read = frames._rows_in(frames.WHOLE_ROWS + rows, 7)
        self.assertEqual([(each.kind, each.content) for each in read], [(frames.SAFE_STOP, (5, 6))])


if __name__ == "__main__":
    unittest.main()
