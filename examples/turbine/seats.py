"""Which host holds each of the three seats. Any other that speaks for a seat is a candidate."""

from collections import namedtuple

from frames import GREETING
from link import Link

Assignment = namedtuple("Assignment", "since hosts")


class Seats:
    def __init__(self, replicas, own_incarnation, saved):
        self.links = {(one["seat"], one["host"]): Link(own_incarnation, one) for one in replicas}
        first = {one["seat"]: one["host"] for one in replicas if one["holds_at_first"]}
        self.assignment = Assignment(0, (first[0], first[1], first[2]))
        self._adopt(*saved)

    def holders(self):
        """Their links, by seat."""
        return [self.links[place] for place in enumerate(self.assignment.hosts)]

    def keys(self):
        """Those of the holders, which alone may sign a command."""
        return [link.keys for link in self.holders()]

    def admit(self, frame, arrived_ns):
        """Returns whether to deliver the frame, whose tag has been checked."""
        header = frame.header
        link = self.links[header.from_seat, header.host]
        if not link.admit(frame, arrived_ns):
            return False
        if link in self.holders() or not link.on_spare:  # A spare cannot give itself a seat.
            self._adopt(header.assigned_since, (header.holder_0, header.holder_1, header.holder_2))
        if link in self.holders():
            return True
        if header.assigned_since < self.assignment.since and frame.kind != GREETING:
            link.to_greet = link.newest  # The greeting's header tells it who has its seat.
        return False

    def _adopt(self, since, hosts):
        if since > self.assignment.since and all(place in self.links for place in enumerate(hosts)):
            self.assignment = Assignment(since, tuple(hosts))
