# SHOAL-8: A controller's account of its replicas and their saves is under no checksum

**State:** open, not reached

**Found by:** an independent reading of groups.

**Showed:** Nothing yet. The promises count a replica whose state is corrupt as one that has failed, and a checksum finds a bit that flips in it between wakes. That holds for each replica, and for its node's clock and links.
It does not hold for what lies between them: `Controller::members_`, the batch that is being saved and its outcome, and the config from which a replica is built anew.
A flipped bit there could make one controller take a save for finished, or pass over a replica. An order still needs a second replica's answer, and a command a second vote.

**Cause:** These fields came with groups, and lie outside `Controller::regions`. A group of one has them too.

**Fix:** None yet. The node's checksum should cover them, and the copy of each config should have a checksum as the copy of its disk has.

**Test:** None yet. `corrupt_state` flips bits only in what a checksum covers, and in a link's references.

**Cost:** none
