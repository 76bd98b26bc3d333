# NEW-43: A host that dies in mid-takeover, in the very cycle of a move, puts a turbine out until an engineer comes

**State:** open, tried

**Found by:** a developer who fixed or attacked another bug.

**Showed:** In a hand-back, both followers miss the proposal of the exchange. The one that stays sends a Prepare, and dies in the
0.6 ms before it can use the promise of the one that leaves. The unit never decides again, though two members and the new host are
alive. That was 1 of 4,000 runs with both faults aimed at the move.

**Cause:** The leaving replica has promised a later epoch, so it must refuse the exchange that the leader repeats
([NEW-36](new-36.md)). Its promise cannot elect the leader either, whose value no longer names it.

**Fix:** None. Repeating the exchange, which mended NEW-36, does not reach this. The leaving replica cannot withhold its promise, since
to it this looks like a dead leader. Nor may the leader propose the exchange in a later epoch: the third replica might have gone on
with the new host, and the older value would outrank theirs. It needs a new rule of agreement, and so the models first.

One such rule was thought through, but neither modelled nor built. The leaving replica accepts the exchange in spite of its promise, if it
has accepted nothing later. The third replica may then hold an undecided value of a later epoch. So a decided exchange would have to outrank
every value of the configuration before it, whatever the epochs, and a promise would have to say that it is decided.

**Test:** `tests/bugs/core/repro/death_in_a_takeover_during_a_move.py`, as an expected failure.

**Cost:** none
