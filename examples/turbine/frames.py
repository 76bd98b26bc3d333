"""The encoding and authentication of the frames between a turbine and its replicas."""

import ctypes
import hmac
import ipaddress
import struct
from collections import namedtuple
from collections.abc import Iterator

MARK = b"R"
FORMAT = 14
WHOLE_ROWS_ONLY, WHOLE_ROWS = b"\0", b"\1"  # the first asks the receiver to send no other kind
TURBINE_INDEX = 3
NO_HOST = 0xFFFF
TAG_BYTES = 16
CHALLENGE, TIME_ONLY, SAMPLE, BACKLOG, VOTE, SAFE_STOP = range(6)
LEAP = 23
COLD, UNSYNCHRONIZED, SYNCHRONIZED = range(3)

HEADER = struct.Struct("<c?BQHBHBIHQQQQqqBHB")
Header = namedtuple(
    "Header",
    "mark is_challenge newest_format schedule from_unit from_index to_unit to_index ip port "
    "incarnation sequence echoed_incarnation echoed_sequence held_ns time_ns state host "
    "silent_networks",
)
ROW_PREFIX = struct.Struct("<HH")  # the unit, and the size of the rest of the row
KINDS_FOR_A_TURBINE = CHALLENGE, TIME_ONLY, VOTE, SAFE_STOP, LEAP
ROW_HEAD = "BQq?Q3HB"  # from the format to the kind of message

LONGEST_NOTE_BYTES = 636
MOST_LOCKS = 6
NONE_SUSPECT = 0
NO_MEASUREMENTS = b"\0\0"
NO_TEST = b"\0"  # its rotor is a model, which needs no proof test
NO_HARMLESS_STOP = b"\0"  # so each of its latched stops waits for a person
NO_ALARM = bytes(3)  # nor any warning
LOCKS_HEAD = struct.Struct("<?QB")
Locks = namedtuple("Locks", "changed holders")
NEVER_LOCKED = Locks(0, ())

Assignment = namedtuple("Assignment", "since hosts")
LogRun = namedtuple("LogRun", "number incarnation")
Ballot = namedtuple(
    "Ballot",
    "cycle epoch pitch_mdeg torque_nm brake mode trip revision generation released_stop locks "
    "stop last_run is_run_saved unit_format seated learner law_may_hold_stop successor digest",
)
Vote = namedtuple(
    "Vote", "run cycle outbid wanted asks_for_run has_lost_frames saved base ballot note"
)

ABSTAINED, UNMATCHED, MATCHED = range(3)
Pair = namedtuple("Pair", "digest epoch")
Poll = namedtuple("Poll", "pair conduct note", defaults=(None, (ABSTAINED,) * 3, b""))

Row = namedtuple("Row", "life lead_ns is_unreserved assignment kind content")
Frame = namedtuple("Frame", "header rows")

_siphash = ctypes.CDLL("libsodium.so.23").crypto_shorthash_siphashx24
_siphash.argtypes = [ctypes.c_char_p, ctypes.c_char_p, ctypes.c_ulonglong, ctypes.c_char_p]


def tag(data: bytes, key: bytes) -> bytes:
    result = ctypes.create_string_buffer(TAG_BYTES)
    _siphash(result, data, len(data), key)
    return result.raw


def untag(tagged, keys):
    """Returns all but the last 16 bytes, if those are its tag under one of the keys."""
    data, claimed = tagged[:-TAG_BYTES], tagged[-TAG_BYTES:]
    return data if any(hmac.compare_digest(tag(data, key), claimed) for key in keys) else None


def parse_address(text):
    ip, port = text.split(":")
    return int(ipaddress.IPv4Address(ip)), int(port)


def socket_address(address):
    return str(ipaddress.IPv4Address(address[0])), address[1]


def incarnation_of(process: int, unit: int, life: int) -> int:
    """Names one life of a replica, as the log does."""
    derived = tag(struct.pack("<QQ", process, life), bytes(TAG_BYTES))
    return ((int.from_bytes(derived[:8], "little") | 1) + 2 * unit) % 2**64


def pack_row(unit: int, row: Row) -> bytes:
    """Its content is already packed."""
    since, hosts = row.assignment
    head = FORMAT, row.life, row.lead_ns, row.is_unreserved, since, *hosts, row.kind
    rest = struct.pack("<" + ROW_HEAD, *head) + row.content
    return ROW_PREFIX.pack(unit, len(rest)) + rest


def seal(header, rows, key):
    data = HEADER.pack(*header) + (b"" if header.is_challenge else WHOLE_ROWS_ONLY + rows)
    return data + tag(data, key)


def unseal(datagram, schedule, unit, links):
    """Returns the frame, or None unless one of this turbine's replicas made it for this turbine."""
    if len(datagram) < HEADER.size + TAG_BYTES:
        return None
    header = Header(*HEADER.unpack_from(datagram))
    route = (header.mark, header.schedule, header.from_unit, header.to_unit, header.to_index)
    if route != (MARK, schedule, unit, unit, TURBINE_INDEX):
        return None
    link = links.get((header.from_index, header.host))
    data = link and untag(datagram, link.keys)
    if data is None:
        return None
    try:
        return Frame(header, list(_rows_in(data[HEADER.size :], unit)))
    except (struct.error, ValueError):
        return Frame(header, [])  # It still counts for the link, so that its sender learns of us.


def _rows_in(payload: bytes, unit: int) -> Iterator[Row]:
    if payload[:1] not in (WHOLE_ROWS_ONLY, WHOLE_ROWS):
        return
    rows = Reader(payload[1:])
    while rows.rest:
        of_unit, size = rows.take("HH")
        fields = Reader(*rows.take(f"{size}s"))
        used_format, life, lead_ns, is_unreserved, since, *hosts, kind = fields.take(ROW_HEAD)
        if of_unit != unit or used_format != FORMAT or kind not in KINDS_FOR_A_TURBINE:
            continue
        content = fields.message(kind)
        if fields.rest:
            raise ValueError("a row is longer than its message")
        yield Row(life, lead_ns, is_unreserved, Assignment(since, tuple(hosts)), kind, content)


class Reader:
    """Takes a message's fields in order, and raises an error if they are malformed."""

    def __init__(self, fields):
        self.rest = fields

    def take(self, layout):
        values = struct.unpack_from("<" + layout, self.rest)
        self.rest = self.rest[struct.calcsize("<" + layout) :]
        return values

    def count(self, layout, most):
        [count] = self.take(layout)
        if count > most:
            raise ValueError("a count is too high")
        return count

    def is_present(self):
        return self.count("B", 1)

    def message(self, kind):
        if kind == VOTE:
            return self.vote()
        if kind in (SAFE_STOP, LEAP):
            return self.take("QQ")

    def vote(self):
        return Vote(
            LogRun(*self.take("IQ")),
            *self.take("QIQ??"),
            saved=self.take("QQ"),
            base=self.take("Q")[0] if self.is_present() else None,
            ballot=self.ballot() if self.is_present() else None,
            note=self.take(f"{self.count('H', LONGEST_NOTE_BYTES)}s")[0],
        )

    def ballot(self):
        start = self.take("QQii?BB")
        if self.is_present():
            self.take("H13i")  # further outputs, of which this turbine has none
        command = *start, *self.take("QQQ"), self.locks(), *self.take("?I?B")
        seated = Assignment(*self.take("Q"), self.take("3H"))
        learner = self.take("HBH")[1:] if self.is_present() else None  # its index and host
        [law_may_hold_stop] = self.take("?")
        if self.is_present():
            self.take("Q")  # the last proof test
        if self.is_present():
            self.take("Q?")  # the verdict on a harmless stop
        return Ballot(*command, seated, learner, law_may_hold_stop, *self.take("QQ"))

    def locks(self):
        if not self.is_present():
            return NEVER_LOCKED
        return Locks(*self.take("Q"), self.take(f"{self.count('B', MOST_LOCKS)}Q"))


def pack_locks(locks):
    if locks == NEVER_LOCKED:
        return b"\0"
    count = len(locks.holders)
    return LOCKS_HEAD.pack(True, locks.changed, count) + struct.pack(f"<{count}Q", *locks.holders)


def pack_optional(fields):
    return b"\0" if fields is None else b"\1" + fields


def pack_bytes(content):
    return struct.pack("<H", len(content)) + content


def pack_poll(poll, incarnations):
    pair = pack_optional(poll.pair and struct.pack("<QQ", *poll.pair))
    turnout = b"".join(struct.pack("<QB", *each) for each in zip(incarnations, poll.conduct))
    return pair + turnout + pack_bytes(poll.note)


def pack_entry_start(cycle, measurements, fence):
    """A log entry, up to its poll."""
    start = struct.pack("<Q5iBB", cycle, *measurements, NONE_SUSPECT, fence.stop.latch.cause)
    return start + pack_locks(fence.locks) + struct.pack("<I", fence.run.shown)


def pack_sample_start(cycle, measurements, fence, hears, disk_failing):
    """A sample, up to what it says of the log."""
    start = struct.pack(
        "<Q5iBQQBBQB?3xQQ3??IIIQ",
        cycle,
        *measurements,
        NONE_SUSPECT,
        fence.accepted_cycle,
        fence.epoch,
        *fence.watchdog_counts(),
        *fence.stop.latch,
        *fence.durable,
        *hears,
        False,  # losing records
        0,  # missed cycles
        fence.deputy_commands,
        fence.stop.ride_throughs,
        0,  # last missed
    )
    end = struct.pack(
        "<Q?BIBI???",
        0,  # energy, since it has no meter
        disk_failing,
        0,  # unit format
        fence.run.shown,
        0,  # untaken locks, since its rotor obeys at once
        0,  # faults
        False,  # has an energy at the start
        False,  # retained proof
        fence.run.law_may_hold_stop,
    )
    return start + pack_locks(fence.locks) + end + NO_TEST + NO_ALARM
