# SEED-7: A second forced start, with the host of a move that the first gave up, loses a saved order

**State:** fixed

**Found by:** [the model of the log](../../spec/sample-log/README.md), with `RUNS=2 MOVES=1 FORCED=2`. It has been reproduced on `BaseSearch` itself, but not in a whole simulated site.

**Showed:** No disk was lost. A move from host 0 to host 3 was decided, and a start was forced from hosts 0 and 1, which had not saved that. Hosts 0 and 2 then saved an order. After a power cut, host 1 adopted the move's assignment from host 3, and a start that was forced from those two lacked the order. The turbine's disk and the gateways must also know of no later assignment, as in the model.

**Cause:** `BaseSearch::start_cold` refused to count a host that was not yet seated only if the best disk had the move's decision. Here the best disk was from after the move was given up. The exception for an old host that has left was unsound too, since that host's disk may have the order.

**Fix:** A start from two disks is forced only if two of the hosts that the best disk last knew to be seated report, or have left. A host counts as having left only if its disk has no generation from after the move. [The journal](../sample-log.md#a-start-that-is-forced-during-a-move) has the rules that we tried.

**Test:** `AStartThatIsForcedInAMove.DoesNotCountTheNewHostOfAMoveThatWasGivenUp` and `AHostThatHasLeft.LetsAStartBeForcedWithoutItOnlyIfItsDiskIsFromBeforeTheMove`. CI searches the model with two forces where it had one.

**Cost:** If both remaining disks are from before a finished move, as old copies may be, a force waits for one of the missing hosts.
