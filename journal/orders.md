# More conditions on a request, in the same datagram

Operators needed conflicts, one start cycle, idempotency keys and the law's parameters. The largest proposal had 44
bytes to spare, and drains wanted 27 of them. The options below were weighed on paper; only the chosen ones were built.

**Room.** A unit keeps a *receipt* for each recent request in its *setpoint state*, so that it recognizes a repeat. A
receipt was an id and a start cycle, 16 bytes. All starts lie within 83 cycles of the newest, so one byte of each is
enough. That paid for everything here, and for 68 receipts in place of 56.

**A conflict is by revision, not by value.** "Set it if it is still 300 kW" can be false now and true again a moment
later. A refusal must be final, so each refusal would need a receipt, saved on two disks. "Set it unless it has been set
since revision 7" only ever turns false. The setpoint state keeps the revision that last set each value, and a repeat
gets the same verdict with no receipt. The refusal waits until the *other* change is on two disks, or a power cut could
undo it.

**What a value was before** is not replicated: four bytes in each receipt would have cost a third of the receipts. Each
replica remembers the recent values that it saw, and the gateway believes any that answers.

**A timed change waits outside the setpoint state.** Revisions start in order. Had an array-wide change been decided at
once for a later cycle, every setpoint after it would have queued, a stop included. So it waits in each replica's queue,
and is decided three cycles before its start like any other. The price: it is in force before it is acknowledged, and a
unit that misses that very cycle starts late, and says so. One campaign of 2,000 seeds had 104,087 start as named and
1,776 late.

**A unit whose clock is behind** at first waited for the common cycle if it could, and else started at once. With its
clocks set back by 150, 250 and 350 ms, a simulated curtailment took 232, 332 and 432 ms, and seed 439318855822223
failed for it. Three fixes:
- Give that unit the same moment, converted to its own cycle numbers (`9a2dc60`). All three took 86 ms. But it then
  started before the cycle number that the client had been given, and the checker had to be loosened to allow that. We
  took it back.
- Start it at once. That breaks the same promise.
- Name an earlier cycle, at most ten more ahead of that unit than usual. Every turbine keeps to the number that was
  named, and the checker is as it was. The price: until that unit has slewed back, the others start as soon as each can,
  a cycle or two apart, and say `late`. We chose this.

**Keys.** The gateways' ledger has no majority. If a key had to reach every gateway, one dead gateway would stop all
keyed requests. If it did not, two that are cut off from each other could each apply it. The unit is the one party that
both reach, so it keeps 17 bytes on which gateway last used a key while isolated (`src/gateway/link/key_table.hpp`). The
simulator's operators repeat keys up to 2.5 s later while the link between gateways breaks. With three gateways and one
dead, the two that are left both count as isolated, and shut each other out of a turbine; that is safe, and was left so.

**Two gateways, one key, one moment.** The outside audit found two wrong answers that the simulator, whose ledger
exchanges everything in one step, could not. One key with two bodies was saved twice, 12 times in a steady-state run:
"every gateway has my claim" had been taken to mean "nobody else has one". And one gateway refused for `no_majority`
what the other, holding the same claim, got saved 6 ms later.
- An id from the key alone would let the unit decide. It was not built: the two bodies may name different turbines, and
  at one turbine the request that lost would be answered `saved` from the winner's receipt.
- Letting the lower gateway win was not built either: the other may have timed out and sent its request already.
- So a gateway reads the others' claims after they have read its own, which costs one more round trip, and sends nothing
  if it finds a competing claim with another body. No keyed attempt counts as a first attempt, which is the only kind
  that a gateway may refuse by itself. That alone would have made every keyed restart of all turbines `unknown`, so the
  claim itself says which turbines are skipped.

Gateways that are cut off from each other still cannot notice two bodies for different turbines. Only refusing all keys
while one gateway is down would close that, or an arbiter that every keyed change depends on.

**What failed.**
- "A conflict is final" was false. Once the simulator repeated refused keys too, seed 1269 lost a unit's disks just
  after a conflict, and the unit cold-started and applied the repeat. Two campaigns of 2,000 fresh seeds had passed. A
  unit now takes no conditional request that an earlier generation of it could have refused.
- The checker's new rule, that nothing starts before the cycle named, failed 56 of 600 seeds at once. The record was
  wrong, not the unit: a second gateway that had not heard of a key named a later cycle for a repeat that it then did
  not apply. The simulator no longer records a named cycle for repeats of a key.
- A custom law first replaced the shipped one as a strong symbol over a weak one. That worked in three programs. In the
  controller, which is built with link-time optimization, the shipped law stayed, silently. The test on a running unit
  caught it, through the gateway's check of the fingerprint. The shipped definition is now left out of the link.

**One more, in 108,000 seeds** (2338808915340345). An isolated gateway got a keyed order saved. All three disks were
then damaged, and the unit cold-started from older ones, without the order or its record of the isolated gateway. The
other gateway's repeat met a conflict, and was "refused" though it had once been in force. Now a unit gives a keyed
order a final refusal only if the order's gateway has heard from all the other gateways since the unit's cold start. The
next campaign found the mirror image (2256835998672154): refused for a conflict, then applied by a repeat once the disks
were lost. So such a unit does not take a keyed, conditional order either. The simulator had only just begun to repeat
refused keys, and keys are the newest and most intricate part of a setpoint's path.
