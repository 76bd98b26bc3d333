"""The turbine's UDP socket: it seals and stamps what leaves, and checks what arrives."""

import secrets
import select
import socket
import struct
import time
from collections import namedtuple

import frames
from assignment import AssignedLinks
from clock import oscillator_ns

SO_TIMESTAMPNS = 35  # Linux's number, which Python does not name
EXPEDITED = 46 << 2  # the DSCP
LONGEST_BYTES = 1472
TIMESPEC = struct.Struct("ll")

# `ahead` is how far its frame is past the newest before it: 1, unless frames are lost or overtaken.
Delivery = namedtuple("Delivery", "header row seat arrived_ns ahead")


class Port:
    def __init__(self, config, clock, assignment):
        self.clock = clock
        self.unit = config["turbine"]
        self.schedule = int(config["schedule"], 16)
        self.address = frames.parse_address(config["address"])
        self.incarnation = 1 + secrets.randbelow(2**64 - 1)
        self.links = AssignedLinks(config["replicas"], self.incarnation, assignment)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, EXPEDITED)
        self.socket.bind(frames.socket_address(self.address))

    def receive_until(self, deadline_ns):
        """Yields a Delivery for each row of the fresh frames that arrive by the deadline."""
        arrived_ns = 0
        while arrived_ns < deadline_ns and self._readable_by(deadline_ns):
            datagram, arrived_ns = self._receive()
            yield from self._deliver(datagram, arrived_ns)

    def _deliver(self, datagram, arrived_ns):
        frame = frames.unseal(datagram, self.schedule, self.unit, self.links.all)
        if not frame:
            return
        header = frame.header
        link = self.links.all[header.from_index, header.host]
        is_known = header.incarnation == link.newest.incarnation
        ahead = header.sequence - link.newest.sequence if is_known else 1
        if not link.admit(header, arrived_ns):
            return
        left_ns = link.left_ns.get(header.echoed_sequence)
        if left_ns and link in self.links.assigned():
            self.clock.read(header, left_ns, arrived_ns)
        for row in frame.rows:
            if self.links.admit(row, link):
                yield Delivery(header, row, self.links.seats().index(link), arrived_ns, ahead)

    def send(self, link, kind, fields=b"", copies=1):
        """Each message has a frame of its own, which is simplest."""
        row = frames.Row(0, self.clock.lead_ns, False, self.links.assignment, kind, fields)
        self._send(link, link.newest, frames.pack_row(self.unit, row), copies)

    def send_challenges(self):
        """Call this once a cycle, which limits their rate."""
        for link in self.links.all.values():
            if link.to_challenge:
                self._send(link, link.to_challenge, None)
            if link.is_behind:
                self.send(link, frames.CHALLENGE)  # Its row carries the newer assignment.
            link.to_challenge, link.is_behind = None, False

    def _readable_by(self, deadline_ns):
        wait_s = max(deadline_ns - oscillator_ns(), 0) / 1e9
        return select.select([self.socket], [], [], wait_s)[0]

    def _receive(self):
        datagram, [(_, _, stamp)], _, _ = self.socket.recvmsg(
            LONGEST_BYTES, socket.CMSG_SPACE(TIMESPEC.size)
        )
        # The kernel stamps by the wall clock, so only the stamp's age carries over.
        seconds, nanoseconds = TIMESPEC.unpack(stamp)
        age_ns = time.time_ns() - (seconds * 10**9 + nanoseconds)
        return datagram, oscillator_ns() - max(age_ns, 0)

    def _send(self, link, echoed, row, copies=1):
        """A frame without a row is a challenge."""
        destination = frames.socket_address(echoed.address)
        now_ns = oscillator_ns()
        header = frames.Header(
            frames.MARK,
            row is None,
            frames.FORMAT,
            self.schedule,
            self.unit,
            frames.TURBINE_INDEX,
            self.unit,
            link.index,
            *self.address,
            self.incarnation,
            link.count_send(now_ns),
            echoed.incarnation,
            echoed.sequence,
            now_ns - echoed.arrived_ns if echoed.incarnation else 0,
            self.clock.at(now_ns),
            self.clock.state,
            frames.NO_HOST,
            0,  # No network is silent, since this turbine is on only one.
        )
        datagram = frames.seal(header, row, link.keys[0])
        try:
            for _ in range(copies):
                self._send_datagram(datagram, destination)
        except OSError:
            pass  # With no route to one replica, the other two must still be served.

    def _send_datagram(self, datagram, destination):
        """What waits for a machine without power fills the socket's buffer. A new socket has room."""
        try:
            self.socket.sendto(datagram, socket.MSG_DONTWAIT, destination)
        except BlockingIOError:
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as fresh:
                fresh.bind((self.socket.getsockname()[0], 0))
                fresh.sendto(datagram, destination)
