"""The link to one replica on one host. It admits each fresh frame once, and no replayed one."""

from collections import namedtuple

from frames import parse_address

WINDOW = 64
REMEMBERED_SENDS = 16
ADDRESS_HOLD_NS = 500_000_000

Received = namedtuple("Heard", "incarnation sequence address arrived_ns")


class Link:
    def __init__(self, own_incarnation, replica):
        self.own_incarnation = own_incarnation
        self.index, self.on_spare = replica["seat"], replica["on_spare"]
        self.keys = [bytes.fromhex(replica[key]) for key in ("key", "spare_key") if key in replica]
        self.sent = 0
        self.left_ns = {}  # by sequence
        self.newest = Received(0, 0, parse_address(replica["address"]), 0)
        self.switched_at = 0
        self.delivered = 0  # bit n stands for the sequence n behind the newest
        self.to_challenge = None
        self.life = 0  # the latest of its replica, within the newest incarnation
        self.is_behind = False  # it is a candidate that has not heard of the last move

    def count_send(self, now_ns):
        self.sent += 1
        self.left_ns[self.sent] = now_ns
        self.left_ns.pop(self.sent - REMEMBERED_SENDS, None)
        return self.sent

    def heard_within(self, span_ns, now_ns):
        return self.newest.incarnation != 0 and now_ns - self.newest.arrived_ns < span_ns

    def admit(self, header, arrived_ns):
        """Returns whether the frame is fresh."""
        received = Received(
            header.incarnation, header.sequence, (header.ip, header.port), arrived_ns
        )
        if received.address != self.newest.address and self.heard_within(
            ADDRESS_HOLD_NS, arrived_ns
        ):
            return False
        for_this_incarnation = header.echoed_incarnation == self.own_incarnation
        if for_this_incarnation and received.incarnation == self.newest.incarnation:
            return self._admit_once(received)
        if for_this_incarnation and header.echoed_sequence > self.switched_at:
            self.newest, self.switched_at, self.delivered = received, self.sent, 2**WINDOW - 1
            self.life = 0
            if header.is_challenge:
                self.to_challenge = received
            return True
        if not header.is_challenge:
            self.to_challenge = received
        return False

    def _admit_once(self, received):
        behind = self.newest.sequence - received.sequence
        if behind < 0:
            self.delivered = (self.delivered << min(-behind, WINDOW) | 1) % 2**WINDOW
            self.newest = received
            return True
        if behind >= WINDOW or self.delivered >> behind & 1:
            return False
        self.delivered |= 1 << behind
        return True
