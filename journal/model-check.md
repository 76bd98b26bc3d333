# Model-checking the unit

The argument for agreement was made on paper, and published schemes for voters that forget have been
wrong before. `spec/unit.pml` was written from the code, rule by rule, to try to break it.

## Making it finish

The first model kept every frame ever sent, the usual way to get loss, delay and reordering for free.
With 3 epochs, 2 cycles and 1 restart it had 492,937 states; with 3 cycles it did not finish in 50 s.
Two cycles are too few, since admitting a newcomer takes both.

Bounding the frames in flight would have hidden long delays, which are what we fear. Instead the model
now erases a frame once every receiver must refuse it, keeps one decided value a cycle in place of every
vote, and has the actuator in only some searches. The same bounds then took 122,658 states with the
actuator and 37,788 without, and 4 epochs with 3 cycles and a restart took 4.1 million, in 14 s.
Spin's COLLAPSE compression saved only 12% of memory, because nearly all the state is global. It went.

## What it found

Agreement, takeover, admission and the fence held as first written. Founding did not, with one restart:

1. X promises epoch 3 to A, and forgets everything while the promise is on its way.
2. A founding claim for epoch 2 draws offers from all three. A's own claim is higher, so it stays open.
3. A counts the old promise, and leads the old formation under epoch 3.
4. One follower accepts the founder's value and another accepts A's. Both are decided.

A founding makes a member of a replica without the other two deciding anything, so nothing makes up for
its forgotten promise. It is safe only if the founding's epoch is higher than that promise. Epochs count
cycles and a process takes many cycles to start, so a real restart meets this, but only thanks to
timing; a replica that finds its state corrupt forgets within one cycle. So the floor is now a rule, in
`Agreement::may_take_part`. With it no search finds anything, and the search without it is kept as a
test that must fail.

## A rule that the model had only paraphrased

The code vouches for a newcomer while its members are those that it last knew to be admitted. The model asked
instead whether its value descended from a decided one with those members. That is less in one case: a replica
that adopts another's founding state, with the same members as before. The model now keeps the same variable as the code,
and a vote that may never come. No search finds anything, and three of the four have fewer states than before.

That alone proved nothing, for a search showed that three epochs never reach the case: one admits the newcomer, one founds,
and the adopter's own next epoch is the fourth. So there is now a search with four epochs and founding, and one that must reach the case.
