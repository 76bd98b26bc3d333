# Six branches that no campaign reached

**Problem.** 108,000 seeds never reached `evicted`, `voided_promise`, `latched`, `deposed`, `wrong_owner` or
`refused_mismatch`. (The branches have the names here that they had then.) We worked out what each needs. That found
three bugs.

## Three can be reached

| Branch | What it takes | Seeds of 1 to 2,000 |
|---|---|---|
| `evicted` | an engineer forces a cold start while a member is away with its memory, and that member returns | 120 |
| `voided_promise` | the same, and it returns while the unit is undecided | 61 |
| `latched` | a last replica's safe stop arrives behind a command that trips, in the same cycle | 92 |

Engineers had only ever forced a cold start once all faults were over. Now 7% of seeds add
[directed scenarios](../src/lab/sim/generator.hpp), which fix the order of such faults and draw the rest. That is drawn
last, so every other seed runs as before. The counts are from the first version of the fix below.

**The first 4,000 seeds failed 19 times.** The member that the forced cold start had left out had been the leader. It
sent the first Prepare in every cycle, the other two promised, their promises were void, and the turbine stayed stopped
for ever. We had it start over when a later promise did not name it.

That was half the bug. With directed scenarios in every seed that overlaps its faults, 18 of 14,000 still failed. The
one left behind was now a follower, promising in vain, while a third had restarted. Two replicas were of no use, but
only one said so, and it takes two to begin a cold start. Now a void promise counts as saying so. That fixes both cases,
so the first rule was taken out again. That was a mistake, which one seed in 432,000 showed. The leader's links were
bad, so the one left behind heard no proposal and stayed useless for three seconds, though in every cycle a promise
showed that it was no longer a member. Both rules are in now.

**Directed scenarios took something away.** They need three hosts, half of them cleared the seed's other faults, and
none could be judged beside a destroyed disk, since a forced cold start with one replica away may then rightly lose a
setpoint. Three seeds that had once found bugs (5896, 3421759335345079, 3421759335352008) had silently become directed
scenarios. Putting the faults back into the same run would have needed a new excuse in the checker, and changed the ten
seeds that found bugs *as* directed scenarios. So such a seed now runs twice: with its own faults untouched, and then as
the directed scenario that it was. That is 7% more runs. Each of the 73 seeds that ever failed still draws its earlier
scenario, byte for byte but for the name.

Seed 504599385707495 found two more ways to be left behind. A member that is cut off from the new leader hears no
promise, since the follower has already decided and owes it none. So it learned the truth only when the leader died and
it was needed. Now a follower answers a non-member's Prepare with its last promise. That did not fix the seed: the
leader died 210 ms later, and it takes 300 ms to stand down for a joiner. The real fault came earlier. The forced cold
start had been proposed by a replica that heard only one other, while that other heard both. Now the replica that hears
both declines, and cold-starts the unit from all three disks in its own takeover slot. A reviewer saw that it could then
decline for ever, if the third was heard but could not take part, so it gives up after ten cycles.

## Three cannot

- **`deposed`** needs a timely command below the fence. The sample tells a leader the fence before it proposes, so the
  higher epoch must be of the same cycle. The two majorities then share a replica. A follower that has voted is done for
  that cycle, and a leader that has accepted the higher value no longer commands its own. So a deposed leader's command
  is always late as well. The fence stays, because that argument rests on the replicas' timing, and P1 must not.
- **`wrong_owner`** needs a replica that commands under another's epoch, which none does. The check guards the actuator
  against a controller with a bug.
- **`refused_mismatch`** needs two replicas that compute differently. A bit that flips between wakes is caught by its
  own replica first, and a simulated step takes no time.

For the last we planted a bit that flips inside one step of the leader. Both followers refused the proposal and one took
over, as designed. But the leader's *promise* carried the same wrong value, and a successor must build on that. **In 9
runs of 50 the turbine got the wrong command.** A replica that has refused a proposal now ignores its sender's promise
in that cycle, and waits for the third's. Then all 50 passed, with no cycle missed.

A reviewer showed that this was half a fix too. With the third replica dead, or one frame lost, the leader goes on from
its wrong state and a follower copies it. We thought of ignoring that leader until another value is decided, but then a
follower that has itself miscomputed could block its unit for ever. Instead the leader takes each step twice, for its
state and for its hash, and the check that precedes every use of the state finds a difference. A leader that computes
the same wrong result twice still needs both followers to outvote it.
