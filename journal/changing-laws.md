# Changing the law while it runs

**Problem.** A new control law took a stop of the entire array. And a law was trusted: one that crashed killed all three
replicas alike, and one that hung held its core, at real-time priority, for ever.

## The switch

It is a reconfiguration like any other, and takes effect three cycles after its decision, so that deputies stay right.
What was left to decide is what the new law inherits.

| Of | Options | Choice |
|---|---|---|
| memory | convert it; run both laws for a while; start blank | Blank, with the last command as `handover`. It needs no code for each pair of laws. |
| parameters | reset them; convert them by name at the switch; tag them | A tag of two bytes names their family. The other two change setpoints without a revision, and let a request that is on its way reach the wrong law. |
| size | send all 256 bytes; let a law declare its size; drop trailing zeros | Drop the zeros. A declaration can be wrong. The default law still sends 64 bytes. |

Blank memory alone is not enough for the shipped law. It would take a single reading for the mean flow, and a gust at
the switch would park the turbine. So it takes from `handover` whether it was running.

## A faulty law

**A fault is a result, not an input.** Had the leader declared it, one bad host could stop ten turbines. As a result of
the step it needs a follower that finds the same, and one replica whose guard is wrong is merely outvoted.

| To end an endless loop | Against |
|---|---|
| run the law in another process | two more context switches for each step, where a step takes 0.15 µs |
| set a timer for each call or wake | two more system calls in each of 120,000 wakes a second; and a stall looks like a loop |
| a limit on CPU time alone | a hypervisor's stall can be charged as CPU time |
| **a CPU timer that is always set, then a chain of short timers** | the first hang lasts until the kernel's next tick |

Only the last was built. `tests/law/guard_test.cpp` pauses a law for 40 budgets, and stalls it on the CPU for 20.

**A law that is not deterministic** cannot be a result, since no two replicas agree on any. It is the one fault that is
an input, and it takes two replicas that report that all three pairs disagree. The leader's own check for flipped bits
was in the way: it would have evicted each leader in turn. A leader now stays if two more pairs of steps both differ.
The price is that a host which miscomputes that often is left to its followers.

## Figures

One 32-core VM, 400 turbines, 200 setpoints a second. Every run is given.

| | Before | After |
|---|---|---|
| `calm`, 6 s: controller cores | 7.01, 6.68 | 7.01, 6.81 |
| `busy-turbine`, simulated: refused; answered and in effect, p99 | 0; 16.8 and 41.2 ms | 0; 17.2 and 42.5 ms |
| `law-rollout`, simulated: cycles missed | | 0 of 959,200 |
| `law-rollout`, drilled, and again on later code | | no stop, and all 4,739 setpoints saved, both times; 19 and 0 cycles missed |
| `tests/system/service/faulty_laws/four-faults.toml`, drilled | | 4 latched stops, and no cycle missed by the other 396 |

The 19 cycles were lost in two cycles, nine seconds before the first switch, in a run in which cores stalled for up to
9 ms. So that drill failed its own limit of no gap. The endless and the erratic law each cost their own turbine one
cycle before its stop.

## Wrong guesses

- The second law first only lowered its limits in a gust. It made 10.0 kWh in the storm case against 11.6, with the same
  top torque, so nobody would have wanted it. Cutting out later in return makes 24.6.
- Dropping the zeros was meant to leave a busy turbine's figures as they were. The law's fingerprint and the tags still
  take about half a request's room in each proposal.
- Two orders for different laws could each undo the other before it was on two disks, for ever, and no replica of that
  unit could move meanwhile. The campaign found it. An order now ends once its law has been replaced.
- The peer probe refused a machine with another law. Builds with different laws must now run side by side, so such a
  machine starts, and only its replicas are refused.
