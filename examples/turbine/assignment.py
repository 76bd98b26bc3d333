"""Which host is assigned to each of the three replicas. Any other instance is a candidate."""

from frames import CHALLENGE, Assignment
from link import Link

LEARNER_SEAT = 3  # after those of the three replicas


class AssignedLinks:
    def __init__(self, replicas, own_incarnation, saved):
        self.all = {(one["seat"], one["host"]): Link(own_incarnation, one) for one in replicas}
        first = {one["seat"]: one["host"] for one in replicas if one["holds_at_first"]}
        self.assignment = Assignment(0, (first[0], first[1], first[2]))
        self._adopt(*saved)
        self.learner = None  # the link to the one candidate that follows the log
        self.has_pairs = False  # While pairs come, only they say who the replicas are.

    def assigned(self):
        """The links to the assigned instances, by replica index."""
        return [self.all[instance] for instance in enumerate(self.assignment.hosts)]

    def seats(self):
        """The links that get samples, by seat."""
        return self.assigned() + ([self.learner] if self.learner else [])

    def follow(self, pair):
        """Takes the hosts that a pair names. Returns the learner's new seat, if it has got one."""
        self._adopt(*pair.seated)
        before, self.learner = self.learner, self.all.get(pair.learner)
        return before.index if before in self.assigned() else None

    def admit(self, row, link):
        """Returns whether to deliver this row of a fresh frame."""
        if row.life < link.life:
            return False
        link.life = row.life
        is_trusted = link in self.assigned() or not link.on_spare  # A spare cannot assign itself.
        if is_trusted and not self.has_pairs:
            self._adopt(*row.assignment)
        if link in self.assigned():
            return True
        if row.assignment.since < self.assignment.since and row.kind != CHALLENGE:
            link.is_behind = True
        return link is self.learner

    def _adopt(self, since, hosts):
        if since > self.assignment.since and all(
            instance in self.all for instance in enumerate(hosts)
        ):
            self.assignment = Assignment(since, tuple(hosts))
