# WRACK-6: A lock that the hosts lose unsynced can hold its turbine, though no disk has gone back

**State:** open, not reached

**Found by:** the oracle of whole gateways, in one of about 1,100 random scenarios. At 6deda3e0, two of eight seeds of that scenario showed it.

**Showed:** A lock was decided while every host's disk was slow. The hosts were killed 0.1 s later, for 0.6 s, and the lock was answered `unknown`. The unit cold-started without it, and took it again
from the turbine three cycles later. Both gateways objected all the same, so the turbine waited for an engineer. P16 allows an objection only if a disk has gone back. The turbine stayed locked throughout.

**Cause:** Not traced to the end. The gateways witness a lock that the turbine has had for half a second ([LISTED-66](listed-66.md)). They objected on the first report after the cold start, so they probably judged the state from before the lock was taken again.

**Fix:** None yet.

**Test:** None yet. The same eight seeds pass since the order path was rewritten, though nothing was aimed at this, and 35 simpler scenarios never showed it.

**Cost:** none
