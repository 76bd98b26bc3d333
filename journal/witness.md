# Gateways witness, and no longer restore

## The problem

If all of a unit's disks and its turbine's go back to old copies, none of them can tell that from a power cut. So the gateways kept
each lock in their ledger, and restored it. But they stored *intentions* (lock asked, lock ended), and later had to infer whether a
unit's lack of a lock was an unlock or a rollback, with no number that ordered the two. Each fix added an inference: `src/gateway/locks`
grew from 610 lines to 2,277, the simulator ran none of it, and six bugs that brought a removed lock back stayed open. Stops and
limits had no such copy at all: with a saved stop, old disks at the unit and both gateways running, the turbine gave 500 kW.

## The options

| Option | Result |
|---|---|
| One replicated log (etcd 3.4, dqlite 1.11) | Each lost an acknowledged write to one old disk while a third member was down. It would need a witness of its own, and a third gateway. |
| The unit alone | It can never prove that it is current, so either every power cut takes an engineer, or a locked turbine starts. |
| The unit as authority, and gateways as witnesses | Chosen. `src/core/unit/seal.hpp` has the rules. |

`src/gateway/locks` is now about 1,100 lines, and the seal and the witness add 520. All that decides is pure, and the simulator runs it.

## The model

`spec/witness.cpp` searches one unit and two gateways. No turbine runs under a lock that a gateway knows, and no gateway objects unless
the unit's disks went back. It breaks without the mark, its freeze, the top, the clock, what is owed, or the carrying over of that.

| Locks | Power cuts | Copies | Restores | Confirmations | States |
|---|---|---|---|---|---|
| 2 | 2 | 0 | 1 | 1 | 688,395 |
| 2 | 0 | 0 | 2 | 2 | 706,143 |
| 3 | 0 | 1 | 1 | 1 | 5,915,975 |
| 2 | 0 | 1 | 2 | 1 | 6,532,834 |
| 2, and a late report | 0 | 1 | 1 | 1 | 14,591,201 |

## What building it changed

- **A gateway judges the decided seal, and records only the saved one.** Judging the saved one would hold for ever a unit with two failing disks.
- **Two disks need not match.** Under load they seldom do at the same moment, so the witness takes the earlier of the two newest.
- **A limit that is lowered during a hold** has no rule in the model. Refusing to raise limits in a hold would have made it like a lock, but
  would refuse ordinary orders while a gateway is away. Instead a gateway objects to a lower `top`. That misses a limit which is taken in a
  hold and lost, if the unit takes another order before the gateway hears it.
- **A second hold begins three cycles late,** like any order, or a deputy could command what the quorum does not.
- **The first retaking was an ordinary order.** A trial on real processes delayed it past another gateway's confirmation and the holder's
  unlock, and the lock came back. Now a unit takes it only while it is held.
- **24 receipts in place of 32** made room for the seal, but a busy turbine then took 932 orders a second of 1,000. So only a unit that
  has locks, or owes a gateway, keeps 24. Likewise the clock in every request, and a 64-bit holder in every change, cut the orders that
  fit a proposal by a fifth. Both are now left out when they are not needed.
- **The first witness knew nothing of latches.** With the plant's and the replicas' disks from one orderly stop, the unit accepted the
  old proof. On real processes latched turbines then ran at a confirmation, or by themselves if no order had come since the copy. Now
  each run raises the mark, and an entry keeps the latch that it saw, which a confirmation turns into a stop. Voiding the proof at each
  confirmation would need no such copy, but would latch turbines whose own disks are current.
- **Only revisions raised the mark,** so disks from before a change of law, or those of a unit's former hosts, passed for current.
  Each configuration now raises it too.
- **An entry from an old release's ledger had no end.** If that disk was put back after an unlock, the gateway witnessed nothing more,
  and held the next cold start. Such an entry now counts only until the unit has been released once.

## One mark for each gateway

The first seal had one mark, which a hold froze and a confirmation raised. Orders in a hold did not count in it, so witnesses compared
values as well, and only until the release. That left two unsafe cases, and the model and the oracle excused the first:

- A lock was taken in a hold, and lost with old disks while its only witness was left out. That gateway vouched on its return.
- A confirmation at one gateway raised the mark past another's entry, and so hid that the turbine lacked the latch which that one had seen.

| Option | Result |
|---|---|
| Go on comparing values after the release | Not built. An unlock then looks like a loss, so a turbine would be stopped though no disk went back. |
| Keep a copy of the locks and limits with each debt | Not built. It takes 65 bytes for each gateway, in every report. |
| Never let one gateway's confirmation count for another | Not built. Old disks would take a confirmation at each gateway, and one that was away would bring removed locks back. |
| **Every cold start owes every gateway its top** | Chosen. Being left out is then only a debt that lasts. |

Once a gateway has checked the start, orders in the hold count like any others. The mark and its freeze are gone. Values are compared only
after disks have gone back, for what the entry's seal does not count: a latch, or an order to a unit that was behind. The unit tells a
gateway if another has spoken for it. So a turbine that was restarted while that gateway was away, after old disks, is held once more.

The model now holds with no excuse for holds: 608,571 to 6,536,620 states in the four searches that CI runs. The table above is of the first seal.
Of 2,991 fresh runs of whole gateways (seeds 9100000001..9100012000) one failed, by [a fault of the oracle](simulated-gateways.md).

A third fault was found on the way. Witnesses heard only replicas that were deciding, and so missed the commonest latch: that of a unit with no majority.

The unit now notes which parameters people have set since its cold start, where a witness used to infer that from the reports that it happened to hear.

## The wrong disks first

`tests/system/trials/hold_trials.py` plays long random histories of holds on real processes, and follows latches, laws and parameters, which
the model and the oracle do not. It and a reading of the rule found four losses, all of something that happened while a gateway objected:

| Loss | Fix |
|---|---|
| A stop latched on the wrong disks. With the right ones the turbine started | The latch counts as later than the entry. An `unproven` one does not, since the right disk's proof answers it |
| A parameter was saved on the wrong disks, and a stopped turbine lost it unnoticed | The witness objects, unless another gateway has been confirmed. To object even then made a parameter that the law refuses take a confirmation at each gateway |
| A law was switched on the wrong disks, and the right ones ran the old law | The switch is refused while a gateway objects |
| An engineer chose the law that the old disks had, and the confirmation switched it back | The same |

The witness could have recorded the switch instead. But it cannot tell one from another gateway's retaking of an older law, which would then replace the newer.

## Latches, laws and parameters of a hold

Each of these had a test that failed first. `tests/mutants/mended.toml` puts them back.

| Loss | Fix |
|---|---|
| A latch or a switch of law carries no clock. In a hold, disks from another history that had counted further hid it | A vouch raises the top to the clock. An objector dates the latch by its own |
| A lost latch came back only as a stop, which an order to run lifted. On a turbine that was off, it did not come back at all | The confirmation has the unit *refute* the turbine's run, which latches `unproven`. That is saved with the release, so no power cut can come between |
| A stopped turbine lost a parameter from an earlier hold, if it was confirmed at a gateway that had missed it | The gateway that saw it objects |
| Disks copied in a hold called their parameters new. A later value was then not taken again, and could even be overwritten in the witness | The seal says which were set in this hold, and by when the others were |

Our first fix for the first row kept each gateway's clock in the seal. That took 32 bytes, and a report had room for 7. Raising the top takes none,
but a gateway that vouches for the wrong disks would then object to the right ones. So a hold in which nothing else happened is witnessed with
the top that was checked. An objector may still take the wrong disks' stop for a new order, which costs a confirmation.

For the second row, a new kind of trip in the command would have been less code. But a trip is not saved, and a turbine whose run is unsaved ignores it.

Trials on real processes, by readers who had written none of this, then found ten more:

| Fault | Fix |
|---|---|
| A lock given to the wrong disks, through a gateway whose clock was behind, was lost with the right ones | An order is dated after the entry, whatever the clock says |
| A confirmation elsewhere, or a cold start, wiped a dead gateway's objection. A second confirmation then left it out unnamed | An objection is saved, and stands |
| A trip came back as `unproven`, and was restarted through a gateway that had not seen it | The confirmation switches that turbine off too |
| A switch of law that was waiting for the unit was taken on the wrong disks | It waits until a gateway has checked them, and none objects |
| A gateway that had vouched for the wrong disks gave the right ones an older parameter | It retakes only those that are surely later |
| A confirmation undid a later switch of law, since cycles had gone back | The seal says whether the law was switched since the cold start |
| The right disks brought back a higher export limit than one set on the wrong ones | A gateway that saw the lower share vouches for none, and confirms none, until the limit is set again |
| A late retaking met a second hold, and undid an unlock | It names its hold |
| A gateway that was left out took an unlock for a loss, and its confirmation brought the lock back | It drops a holder whose removal it sees |
| A gateway lost its disk, and withdrew its objection | After a restart, it withdraws none until a confirmation |

Those trials are in `tests/system/trials/wrong_disk*_trials.py`, which CI does not run. Two lock a turbine on the wrong disks through a gateway
whose clock is an hour behind: `a_lock_on_the_wrong_disks_outlives_a_clock_that_is_behind` and
`a_lock_at_a_gateway_that_missed_orders_outlives_its_slow_clock`. Both lost the lock at c004ab65. At 3af5e1e7 each ran once, with seed 1 on two cores, and held.

## Descent

Marks were compared as if a unit had one history, and the gateways' clocks were to make the later branch the higher. Three losses had that one cause:

| Found by | What happened |
|---|---|
| [HOLD-1](bugs/hold-1.md) | A slow clock gave the later branch the lower marks |
| Seed 7066612 | All clocks were right. The unit went back and counted on. A gateway then got back a disk with the lost limit, and took the higher mark for a successor |
| Seeds 7073774 and 7602882 | In the first, two replicas on a later branch overwrote a third, which had the last copy of a lock. The second had the same complaint for a limit, and we did not trace it |

So "later" was the wrong question: a later branch has not therefore taken in the other's orders.

| Option | Result |
|---|---|
| Object to any difference in values | Not built. It holds a unit after each start or unlock that a gateway missed |
| Four ancestors' ids in the seal, with marks of 48 bits and no clock (e613e3dd) | It did not fit a report. Ids alone would also miss seed 7073774, whose branches part within one generation |
| Send the ancestors in a frame of their own | Not built. Each rule of the witness would need a third answer, "not known yet" |
| **Eight ancestors, each with the mark at which it was left** | Chosen: `src/core/unit/ancestry.hpp`. Up to 106 bytes of state |

A report carries them only while the unit owes a gateway. We had thought that it had no room, but that is so only with ten black box entries and
most other fields at their longest. Such a report now goes in two. The clock stays in the marks, since it tells a confirmation which parameter is the later.

A confirmation adds the witnessed point to the ancestors, or a gateway that was left out would bring a removed lock back. The ancestor that an absent
gateway needs is never dropped. Beyond eight, descent cannot be known. A witness then compares values, and may hold a turbine needlessly. A cold start
passes over such a disk of one replica, since one old disk must need nobody, and the witnesses still check the result.

## Saved means witnessed

Only locks and stops waited for the gateway's copy, each in its own way, and both gave up and said `saved` ([HOLD-2](bugs/hold-2.md)).
Every result now passes `AwaitedCopies` before the audit trail, a key's stored answer or a client sees it.

| Option | Result |
|---|---|
| Write the order at the gateway while the unit decides it, so that the syncs overlap | Not built. After a plain power cut, the gateway could not tell an order that the unit never saved from one that old disks lost. Each cut under load would take an engineer. So one sync must come between the unit's and the answer |
| Wait in each route | Not built. A key's stored `saved` would be replayed after a cut, with no copy behind it |
| Wait for this gateway's disk, unless it has failed (e613e3dd) | That is the bug, for a failed disk |
| Wait for this gateway's disk alone | Not built. One failed disk would make all that gateway's answers unknown |
| **Wait for this gateway's disk, and ask the others after 150 ms** | Chosen. They are asked at once if the disk is known to fail or lag |

The oracle had allowed a gateway a second to copy any order but a lock. It now counts on a copy from the moment of the answer.

**Its cost is not known.** We ran six drills each of this and of a1811b58, alternately: 60 turbines and 200 orders a second for 12 s, on four cores.
Builds shared the disk, and up to 24 s of CPU were withheld. The p99 of `saved` was 54 to 5,302 ms before, and 187 to 7,102 ms after.
Three earlier pairs gave 57 to 238 ms, and 53 to 441 ms. The benchmark's 38 ms had only 2 ms to spare, so expect it to miss its target.
A save writes a whole page of 250 entries, and syncs each changed page in turn. Smaller writes are the first thing to try.

| Seeds | Runs with whole gateways | With | Failed |
|---|---|---|---|
| 7700000..7703999 | 1,058 | descent | 0 |
| 7710000..7713999 | 1,009 | this rule too | 1, as below |
| 7720000..7727999, 7730000..7737999 | 4,022 | the fix below too | 0 |

One run of `faults_test.py` at 52f47f32 failed, on cores that other real-time tests were using. Answers took seconds. The test emptied one gateway after
the other though the site had not recovered, and the trail lost entries. The judge also overlooked that an `unwitnessed` stop had been issued again, with a later expiry.

## A confirmation raised a limit

In seed 7712373 a gateway retook a lock together with a speed limit. An operator's lower limit, through the other gateway, was decided 30 ms sooner.
A held unit takes no higher limit, unless it comes with a stop, so the retaking undid the saved one. The unit now keeps the lower of the two.

## Two gateways, two parameters

A throwaway program played random histories against the real witness, seal and ancestry, and shrank each one that failed. It mixed orders,
power cuts, old and empty disks, confirmations, and clocks an hour wrong. In 1.2 million histories of 35 to 105 steps, no lock, stop or limit was lost.
In 243 a turbine ran on a parameter that a later saved order had replaced ([HOLD-3](bugs/hold-3.md)). It played no laws, latches or export shares.

| Option | Result |
|---|---|
| A confirmation also dates the parameters that its gateway saw while it objected | Kept, but 13 of 240,000 histories still failed. A slow clock defeats it, and so does a gateway that ceases to object once it has retaken them |
| The seal notes which parameters were retaken | Not built. It changes every report |
| No parameter is retaken after another gateway has retaken any | Not built. A first confirmation at a gateway that missed an order would then lose that order |
| **Switch the turbine off, if a parameter is replaced after another gateway has accepted the unit** | Chosen. It compares no dates. The dates still choose the value |

One more history then failed: a fast clock's confirmation raised the mark past what the other gateway had added. That gateway now compares the values.
Of 1.6 million histories, which include the first ones, one still fails. It is the first case below.

## What is left

- **A wrong clock can still hide a lost parameter.** A parameter is set in a hold that no gateway records, and the disks are copied. Older disks are put in and
  released by a gateway whose clock is an hour behind, and the parameter is set again. When the copy comes back, its marks are the higher, so its value
  passes for the later. Both gateways object, but after the confirmations the turbine runs on it. No test has this history yet.
- After two histories, a gateway may be unable to tell whose parameter or law is the later. A confirmation then leaves the turbine
  off, and it may have the earlier of two parameters.
- Every gateway must now hear a unit after its cold start. Before, one that heard only the other gateways was enough.
- `force-cold-start --confirm-locks` is off by default: it saves one command when a gateway is away, which may be the only one that knows of a lock.
