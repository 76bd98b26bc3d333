"""Frames: what a turbine and its replicas say to each other, as bytes under a tag."""

import ctypes
import hmac
import ipaddress
import struct
from collections import namedtuple

FORMAT = b"\x54\x06"
TURBINE_SEAT = 3
TAG_BYTES = 16
GREETING, TIME_ONLY, SAMPLE, COMMAND, RESERVE, SAFE_STOP = range(6)
COLD, UNSURE, SURE = range(3)

HEADER = struct.Struct("<2sQHBHBIHQQQQqqB")
Header = namedtuple(
    "Header",
    "format schedule from_unit from_seat to_unit to_seat ip port "
    "incarnation sequence echoed_incarnation echoed_sequence held_ns time_ns state",
)

COMMAND_FIELDS = struct.Struct("<QQii?BBQQQQ")
Command = namedtuple(
    "Command",
    "cycle epoch pitch_mdeg torque_nm brake mode trip "
    "revision secured_formation secured_revision released_stop",
)

SAFE_STOP_FIELDS = struct.Struct("<QQ")
SAMPLE_FIELDS = struct.Struct("<Q5iQQB?QBQQ3??IQ?")
RECEIVED_BYTES = {
    GREETING: 0,
    TIME_ONLY: 0,
    COMMAND: COMMAND_FIELDS.size,
    RESERVE: COMMAND_FIELDS.size + TAG_BYTES,
    SAFE_STOP: SAFE_STOP_FIELDS.size,
}

Frame = namedtuple("Frame", "header kind fields")

_siphash = ctypes.CDLL("libsodium.so.23").crypto_shorthash_siphashx24
_siphash.argtypes = [ctypes.c_char_p, ctypes.c_char_p, ctypes.c_ulonglong, ctypes.c_char_p]


def tag(data, key):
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


def seal(header, kind, fields, key):
    data = HEADER.pack(*header) + bytes([kind]) + fields
    return data + tag(data, key)


def unseal(datagram, schedule, unit, keys_by_seat):
    """Returns the frame, or None unless one of this turbine's replicas made it for this turbine."""
    if len(datagram) <= HEADER.size + TAG_BYTES:
        return None
    header = Header(*HEADER.unpack_from(datagram))
    route = (header.format, header.schedule, header.from_unit, header.to_unit, header.to_seat)
    if route != (FORMAT, schedule, unit, unit, TURBINE_SEAT) or header.from_seat >= TURBINE_SEAT:
        return None
    data = untag(datagram, keys_by_seat[header.from_seat])
    if data is None:
        return None
    kind, fields = data[HEADER.size], data[HEADER.size + 1 :]
    return Frame(header, kind, fields) if RECEIVED_BYTES.get(kind) == len(fields) else None


def parse_command(fields):
    return Command(*COMMAND_FIELDS.unpack_from(fields))


def pack_sample(cycle, measurements, fence, hears):
    """The last four fields are those that may always be 0."""
    return SAMPLE_FIELDS.pack(
        cycle,
        *measurements,
        fence.accepted_cycle,
        fence.epoch,
        fence.empty_cycles,
        fence.used_reserve,
        *fence.latch,
        *fence.secured,
        *hears,
        False,
        0,
        0,
        False
    )
