# An empty gateway starts as a copy of another

## The problem

A gateway's witness may have the last copy of a lock, stop or limit that old disks have lost, and nothing handed it to another gateway. Replacing the
gateways' disks in turn, as the manual says, then lost it ([QUAY-4](bugs/quay-4.md)). The first fix made an objecting gateway exit with 1. The second added
a special case for locks of units that it had not heard ([DOCK-2](bugs/dock-2.md)). Stops and limits of such units remained, and so did disks that die unannounced.

## Options

1. **Exit with 1 until every unit has been compared with its entry.** One dead turbine would forbid every replacement.
2. **Put the entries in a ledger.** They change with every order, and a merge of two gateways' entries would have to say which history is the later, which the
   witness never guesses.
3. **Copy the files before loading them.** A prototype of that passed QUAY-4's case, and DOCK-2's in six runs of seven, with the seventh not set up. But a
   witness that is not loaded witnesses nothing, so with the other gateway dead every order would be answered `unknown`. It also needs a stored flag, for a crash in the middle.
4. **Load at once, and copy each turbine's entry while it is blank.** Chosen. A blank entry is its own flag. The gateway witnesses new orders from its start, and
   only its vouch waits for the others. That costs nothing, since a hold waits for those gateways anyway. It does not wait for one that has vouched or was left out.

A leaving gateway asks for the others' synced entries. One covers its own if it has followed the unit past all that its own was made of, or has the same
restrictions. That needs no unit's report, so the special case for locks is deleted.

A gateway whose predecessor objected, and which has nothing to object with, confirms only if it is left out by name.

## Wrong guesses

- We first let any confirmation, at any gateway, end a forgotten objection, as before. A gateway that had itself vouched could then release the turbine with nothing retaken.
  Now only a confirmation that has joined another witness's state does.
- We expected the answer's `awaits_gateways` to be hint enough. One seed of a campaign of 300 then never recovered: its engineer could not tell a gateway
  that had forgotten from one that was slow. The answer now comes at once, and lists such turbines as `forgotten`.
- The first rule also made a gateway that cannot read its disk wait for a copy before it could leave itself out.

## Tests

The new trial fails at 2826b930, and two planted bugs take out the copy and the cover.

| Removed or changed | What holds its behaviour |
|---|---|
| `ThatOldDisksLackLetsNoWitnessGiveUpItsDisk` and `ThatLocksKeepsTheDiskOfAGatewayThatHasYetToHearTheUnit`. Each demanded an exit with 1 though the other gateway had the same entry. | `TheOnlyWitness.KeepsItsDiskUntilTheOtherHasACopy` demands it for a stop, a limit, a lock and a latch that the other lacks. `ReplacedAtRandom` demands that the orders come back after an exit with 0. |
| The open cases of QUAY-4 and DOCK-2 | The trial `gateways_whose_disks_are_replaced_in_turn_keep_what_they_witnessed`, and `ReplacedAtRandom` |
| `AWitness.ThatLosesItsDiskWithdrawsNoObjection`, and the engineers of the random histories and the simulator | The same, but the engineer must name a gateway that has forgotten. The histories demand that only one which lost its disk is named. |
| `AGatewaysDisk.IsFailingWhileItsWitnessHangs` waited for `current` first | It demands `current` after the same six seconds. A witness that is still being read may have yet to copy. |
| `ThatIsLostWithNoColdStartHasItsTurbineSwitchedOffOnce`, and the histories in format 12 | They went with that format. `ThatIsLostWithNoColdStartIsLatchedAgain` took over the check of the audit entry, and `WithUnmarkedJoinsLoseNoWitnessedOrderAndHoldNoSoundUnit` plays the histories on ancestries such as format 12 left. |
