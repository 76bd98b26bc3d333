"""The unit's log. The turbine appends an entry in each cycle, and repeats what a replica lacks."""

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import frames
from assignment import LEARNER_SEAT
from frames import ABSTAINED, MATCHED, Ballot, LogRun, Pair, Poll, Vote

FEWEST_KEPT_ENTRIES = 256
HIGHEST_NUMBER = 2**32 - 1  # of a run

# What one seat may be sent again in one cycle.
BACKLOG_ENTRIES = 32
BACKLOG_FRAMES = 3
BACKLOG_BYTES, WITH_SAMPLE_BYTES = 1200, 256

ATTENTIVE_CYCLES = 3
GONE_CYCLES = 20
LOSSY_CYCLES = 3000

Version = tuple[int, int]  # generation, revision


@dataclass
class Seat:
    """What the votes of one replica, or of the learner, have said."""

    incarnation: int = 0
    silent_cycles: int = GONE_CYCLES
    wanted: int = 0
    asks_for_run: bool = False
    saved: Version = (0, 0)
    base: int | None = None  # these two are for the open cycle only
    note: bytes = b""

    def is_attentive(self) -> bool:
        return self.silent_cycles <= ATTENTIVE_CYCLES

    def is_gone(self) -> bool:
        return self.silent_cycles >= GONE_CYCLES


class SampleLog:
    def __init__(self, ride_through_cycles: int, incarnation: int, saved_by: int, tag: int) -> None:
        """`saved_by` is the last run in the record that the turbine found on its disk, or 0."""
        self.last_pair, self.saved_by = 0, saved_by
        self.type_tag = struct.pack("<I", tag)
        self.kept_entries = max(FEWEST_KEPT_ENTRIES, 2 * ride_through_cycles)
        self.seats = [Seat() for _ in range(LEARNER_SEAT + 1)]
        self.cycle = self.outbid = self.lossy_cycles = 0
        self.packed_poll = b""
        self._open_run(LogRun(1, incarnation))

    def _open_run(self, run: LogRun) -> None:
        self.run, self.poll = run, Poll()
        self.base: int | None = None
        self.entries: dict[int, bytes] = {}  # by place
        self.place = self.paired = 0  # the last entry, and the last whose cycle had a pair
        for seat in self.seats:
            seat.wanted, seat.asks_for_run = 0, False

    def append(self, cycle: int, entry_start: bytes, may_ride_through: bool) -> None:
        if self._needs_new_run(may_ride_through):
            self._open_run(self.run._replace(number=max(self.run.number, self.outbid) + 1))
        self.cycle = cycle
        following = [
            seat.incarnation if seat.silent_cycles == 0 and seat.wanted else 0
            for seat in self._replicas()
        ]
        self.packed_poll = frames.pack_poll(self.poll, following)
        if self.base is not None:
            self.place += 1
            entry_end = frames.NO_MEASUREMENTS + frames.NO_TEST + frames.NO_HARMLESS_STOP
            self.entries[self.place] = entry_start + self.packed_poll + entry_end
            self.entries.pop(self.place - self.kept_entries, None)
        self.lossy_cycles = max(self.lossy_cycles - 1, 0)
        for seat in self.seats:
            seat.silent_cycles += 1
            seat.base, seat.note = None, b""

    def messages_for(self, seat: int, sample_start: bytes) -> Iterator[tuple[int, bytes]]:
        """Yields kinds and fields. The sample is last, since a replica steps once it has that."""
        first, earlier = self.seats[seat].wanted, None
        can_follow = first in self.entries and self.seats[seat].is_attentive()
        end = min(first + BACKLOG_ENTRIES, self.place) if can_follow else first
        run, backlogs = struct.pack("<IQ", *self.run), 0
        while first < end:
            extract, after = self._extract(first, end, WITH_SAMPLE_BYTES)
            if after == end or backlogs == BACKLOG_FRAMES:
                earlier = extract
                break
            extract, first = self._extract(first, end, BACKLOG_BYTES)
            backlogs += 1
            yield frames.BACKLOG, run + extract
        yield frames.SAMPLE, sample_start + run + self._sample_end(earlier) + self.type_tag

    def copies_for(self, seat: int) -> int:
        return 2 if self._is_lossy() and not self.seats[seat].is_gone() else 1

    def hear(self, seat: int, vote: Vote, incarnation: int, ahead: int) -> None:
        """Takes every vote, however late. `ahead` is as in a Delivery."""
        if ahead > 1 or vote.has_lost_frames:
            self.lossy_cycles = LOSSY_CYCLES
        voter, is_of_this_run = self.seats[seat], vote.run == self.run
        if is_of_this_run and vote.cycle == self.cycle:
            if vote.base is not None:
                voter.base = vote.base
            if vote.ballot and not voter.note:
                voter.note = vote.note
        if ahead < 0:
            return
        voter.incarnation, voter.silent_cycles, voter.saved = incarnation, 0, vote.saved
        voter.wanted = vote.wanted if is_of_this_run else 0
        voter.asks_for_run = is_of_this_run and vote.asks_for_run
        if is_of_this_run and vote.outbid < HIGHEST_NUMBER:
            self.outbid = max(self.outbid, vote.outbid)

    def close(self, pair: Ballot | None, conduct: Sequence[int]) -> None:
        self.poll = Poll(conduct=conduct)
        if self.base is None:
            self._choose_base()
        elif pair:
            note = self.seats[pair.epoch % 3].note
            self.poll, self.paired = Poll(Pair(pair.digest, pair.epoch), conduct, note), self.place
            self.last_pair = self.cycle

    def saved_by_pair(self, generation: int) -> Version:
        """The newest version of this generation that two of the last pair's voters have saved."""
        saved = [
            seat.saved if conduct == MATCHED and seat.saved[0] == generation else (0, 0)
            for seat, conduct in zip(self.seats, self.poll.conduct)
        ]
        return sorted(saved)[1]

    def seat_learner(self, seat: int) -> None:
        self.seats[seat], self.seats[LEARNER_SEAT] = self.seats[LEARNER_SEAT], Seat()

    def _replicas(self) -> list[Seat]:
        return self.seats[:LEARNER_SEAT]

    def _needs_new_run(self, may_ride_through: bool) -> bool:
        if self.base is None:
            return bool(self.outbid >= self.run.number)
        asking = sum(seat.asks_for_run and seat.is_attentive() for seat in self._replicas())
        enough = 3 if may_ride_through else 2  # The third may yet bring the others back in time.
        return asking >= enough or self.place - self.paired >= self.kept_entries

    def _choose_base(self) -> None:
        bases = [seat.base for seat in self._replicas()]
        for seat in self._replicas():
            if seat.base is not None and bases.count(seat.base) >= 2:
                self.base, seat.wanted = seat.base, 1
                conduct = [MATCHED if base == self.base else ABSTAINED for base in bases]
                self.poll = Poll(Pair(self.base, 0), conduct)

    def _is_lossy(self) -> bool:
        return self.lossy_cycles > 0 or any(seat.is_gone() for seat in self._replicas())

    def _extract(self, first: int, end: int, room_bytes: int) -> tuple[bytes, int]:
        """Returns as many entries as fit, and the first place that did not."""
        place, entries = first, b""
        while place < end and len(entries) + len(self.entries[place]) <= room_bytes:
            place, entries = place + 1, entries + self.entries[place]
        return struct.pack("<Q", first) + frames.pack_bytes(entries), place

    def _sample_end(self, earlier: bytes | None) -> bytes:
        base = None if self.base is None else struct.pack("<Q", self.base)
        preface = struct.pack("<QI", self.last_pair, self.saved_by) if self.base is None else None
        oldest, has_recording = next(iter(self.entries), 0), False
        return b"".join(
            [
                frames.pack_optional(base),
                struct.pack("<QQ", oldest, self.place),
                self.packed_poll,
                struct.pack("<??", self._is_lossy(), has_recording),
                frames.pack_optional(earlier),
                frames.NO_MEASUREMENTS,
                frames.pack_optional(preface),
            ]
        )
