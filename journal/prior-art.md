# What we took from TTP/C, FlexRay and TTEthernet

All three assume hardware that sends on the microsecond and a medium on which everyone hears the same thing. We have
Linux processes that wake 50 µs late on a good day and 10 ms late on a bad one, and datagrams that reach one peer and
not the other. So the question for each mechanism was: does it still hold when a healthy node is late?

We read abstracts, lecture notes and vendors' tutorials, not the standards. Of TTEthernet we saw only the layout of its
control frame and second-hand accounts.

| Mechanism | From | Verdict |
|---|---|---|
| TDMA: a static table that gives every message its slot | all three | **Taken.** But a slot is a window: it opens on time and waits for late input. |
| The fault-tolerant average: drop the extreme clocks, average the rest | TTP/C, FlexRay | **Taken**, over the four clocks of a unit. |
| Correct rate as well as offset, and damp the rate | FlexRay | **Taken.** It lets a paused node coast. |
| No extra frames for time | TTP/C, FlexRay | **Taken** inside a unit. They read a clock from when a frame *arrives*; a late wake-up would look like clock error, so our frames carry stamps and we measure round trips. |
| A node that is far off only listens | FlexRay | **Taken**: it is P5. |
| Up to 15 designated sync nodes; synchronization and compression masters | FlexRay; TTEthernet | **Left.** A few masters are a way to stop 400 turbines by losing a few hosts. |
| Switches add their delay to the frame (the transparent clock) | TTEthernet | **Half taken.** Ordinary switches will not, but each node reports how long it held the frame that it echoes. |
| Unauthenticated sync frames | all three | **Left.** Forged ones have taken TTEthernet down (PCspooF, 2023). Every frame of ours has a tag. |
| The controller state is mixed into each frame's checksum, so that disagreement looks like silence | TTP/C | **Taken** as the state hash: a proposal that does not hash alike counts as no leader. |
| Membership by implicit acknowledgement; the smaller clique shuts down | TTP/C | **Left.** A frame at the edge of its window is taken by some and missed by others. On a bus that is a rare fault, here it is daily, and each time it would cost a node. Membership is instead part of the value that a majority decides, and absence costs only a replica's rank in the succession. |
| Frames that carry the entire state, for nodes to integrate on | TTP/C | **Taken** further: every proposal holds the unit's ground state. |
| A bus guardian that stops a node sending out of turn | TTP/C, FlexRay | **Moved.** No process can guard itself against being paused, so the guard is the actuator's fence. |

What none of them needs, and we do, is safety that survives wrong timing. That part comes from Paxos; see
[agreement.md](agreement.md).
