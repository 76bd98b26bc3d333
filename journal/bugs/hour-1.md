# HOUR-1: A quarter of an hour under ROSCO lost many cycles, and memory grew

**State:** open, not reached

**Found by:** three runs of `bench/hour.py --seconds 780 --no-check` ([the figures](../figures-of-format-14.md)).

**Showed:** The one run that finished left 16,749 cycles per million unserved, some of them before any fault. Memory grew by 19 to 66% in five minutes, and the plant's from 560 to 927 MiB.
The second run missed more, and its gateway did not answer at the end. The third did not start in 15 s. No records were replayed.

**Cause:** Not traced. The VM's host withheld 2, 9 and 13% of the CPU, which may explain the misses ([NOISE-3](noise-3.md)). The plant may have grown by the recordings of its stops.

**Fix:** None yet.

**Test:** None yet. The benchmark shows it, but needs 32 cores for minutes.

**Cost:** none
