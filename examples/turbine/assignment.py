"""Which host is assigned to each of the three replicas. Any other instance is a candidate."""

from collections import namedtuple

from frames import CHALLENGE
from link import Link

Assignment = namedtuple("Assignment", "since hosts")


class AssignedLinks:
    def __init__(self, replicas, own_incarnation, saved):
        self.all = {(one["seat"], one["host"]): Link(own_incarnation, one) for one in replicas}
        first = {one["seat"]: one["host"] for one in replicas if one["holds_at_first"]}
        self.assignment = Assignment(0, (first[0], first[1], first[2]))
        self._adopt(*saved)

    def assigned(self):
        """The links to the assigned instances, by replica index."""
        return [self.all[instance] for instance in enumerate(self.assignment.hosts)]

    def keys(self):
        """The keys of the assigned instances, which alone may sign a command."""
        return [link.keys for link in self.assigned()]

    def admit(self, frame, arrived_ns):
        """Returns whether to deliver the frame, whose tag has been checked."""
        header = frame.header
        link = self.all[header.from_index, header.host]
        if not link.admit(frame, arrived_ns):
            return False
        if link in self.assigned() or not link.on_spare:  # A spare cannot assign itself.
            self._adopt(header.assigned_since, (header.host_0, header.host_1, header.host_2))
        if link in self.assigned():
            return True
        if header.assigned_since < self.assignment.since and frame.kind != CHALLENGE:
            link.to_challenge = link.newest  # Its header carries the newer assignment.
        return False

    def _adopt(self, since, hosts):
        if since > self.assignment.since and all(
            instance in self.all for instance in enumerate(hosts)
        ):
            self.assignment = Assignment(since, tuple(hosts))
