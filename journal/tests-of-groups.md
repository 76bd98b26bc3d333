# Taking the tests along to groups

**Problem.** Links and time left `Replica` and `TurbineNode`, and `Endpoint` no longer reads messages. The rig, the scripted
gateway and turbine tests and three fuzzers were all built on those. They had to stay exactly as strict, because they are the
evidence that a group of one behaves as a unit did.

## Two things that the rig needed from the core

**A copy of a running node.** Tests copy a started unit thousands of times, where starting one takes six seconds of virtual time.
Replaying its history instead would have meant keeping each test's network, which is a closure. So `Controller`, `Station`,
`NodeLinks` and `ArrayLinks` can be copied.

**One message in a frame.** Many tests lose or delay one kind of message, such as every checkpoint part. Three ways were considered, and only the last was built.

| Way | Why, or why not |
|---|---|
| Drop the whole frame if any row is of that kind | A lost checkpoint part would take a heartbeat with it, so the test would be of another fault. |
| Let the rig split frames and number them anew | It must then rebuild differences and map every echo back, which is a second implementation of links. |
| `Peer::sends_rows_singly` | One flag in the core. The rig then says nothing about packing, which `tests/link` and the simulator cover. |

The rig now runs the first group of any schedule, with a disk that can be slow and a fourth controller for a move.
`ScriptedPeer` has the old `Endpoint`'s `seal` and `open`, over the new links.

With those, the suites `unit`, `actuator`, `clock`, `gateway`, `law` and `maintenance` passed with no limit, timing or seed changed. We had
expected the tests of leaps to need rewriting, but they already looked at cycles and not at clocks. The pinned
hashes of the step did not change; those of the header and of the turbine's store did.

## Tests that were deleted or changed

| Test | Its successor, or what changed |
|---|---|
| wire `ACandidate.IsNeitherDeliveredNorTrustedUntilItIsAssigned` | link `AUnitsLinks.NeitherReadNorTrustACandidateUntilItIsAssigned` |
| wire `ANewGateway.TrustsTwoSparesThatClaimTheSameAssignment` | the same name in link |
| `Replica.SendsNoReportThatAPauseHasHeldBack` | counts reports, where it counted frames to a gateway |
| `ALaterDateForTheSameHosts.IsAnnouncedOnlyOnceTwoDisksHaveIt` | reads the assignment in the row, where it read the header |
| `AMixedUnit` | likewise for the format |
| `AReport.ThatIsTooLongForAFrame…`, `ASampleLog.FitsEverySampleInAFrame…` | the message must fit a row, where it had to fit a frame |
| all on the rig | a replica now also answers with its save, as in the real shell, and the rig holds those frames until the sync |
| the example's `test_the_old_instance_is_ignored_and_told_of_the_move` | the news goes in a row, where it went in a challenge |
| `Regression.OnlyTheWorstOfChainedKillsActsOnThePlantsDisk` | plays 48 seeds, where it played the first 12. Its planted bug shows in 18 of the first 60, but since the draws moved, in none of the first 15 |
| the fuzzer `insider` | also forges a row's life, lead and assignment |

No planted bug was dropped. Those that quoted moved code now quote its new place.

## New tests

`tests/unit/group_test.cpp` runs three units in one group, and `tests/link/unit_links_test.cpp` has the rules of lives and
candidates. The code came before them, so they were seen to fail by taking each rule out: [groups.toml](../tests/mutants/groups.toml).
Three planted bugs survived at first.

| Planted bug | Why the test could not fail |
|---|---|
| A failed sync counts for the later units | The order was sent once, and its only answer waited for the sync. A replica that wrongly trusts its disk shows that when the order is repeated. |
| One unit to a sync | The test waited until the disk was idle, and each sync followed the last at once. It now allows the time of one. |
| The gateway goes by the first unit's hosts | Peers forward an order, so the new host saved it all the same. The test now demands that host's answer. |

## Where a test begins

A change to how cold clocks start moved the cycles by 30 µs against true time, and two tests failed. `start_up` ran in steps of 100 µs until
a sample had left, and a trip takes 50 µs. So it was chance whether that sample was still in flight. It had arrived for as long as the tests had existed, 70 µs after leaving, and now it was 39 µs on its way.

- `AJoiner.ReadsTheRunsNotesAtEveryStageOfARotationOfTheKeys` takes all the steps of a rotation in one instant, so the sample in flight had a key from two steps before.
- `Replica.OneOfTheLastTwoWhoseClockIsBehindMissesOnlyTheCycleOfALostSample` steps a clock. We swept the moment of that step from 0 to 180 µs after the sample, in both turns of
  the heartbeats, here and on 2826b930. Both builds gave the same: one cycle missed from 60 µs on in the test's turn, and otherwise two. So a dead
  peer, a clock that jumps back 3 ms and a lost sample can together cost two cycles, and always could.

`start_up` now always ends 70 µs after the sample has left, where it happened to end before. No test's demand changed.

## What the fuzzer found

Once `insider` could forge a row's head, CI's 1,000 inputs passed, but each of four longer runs ended within 3,000 with "a node would spin". A lead
that was not a whole number of cycles put a replica's cycle out of step with its controller's, which then asked to be woken in the past. No
sound node sends one, but a device's bug could, to all three replicas. Such a row now counts as malformed, and a turbine rounds down the lead on its disk.

## The model, and a device's side

`log.pml` assumes that no entry names the incarnation of a replica that has just forgotten its state. A random number for each
process gave that for free, and now a count of lives must. `WITHOUT_NEW_LIFE` takes the rule out, and the search then loses an acknowledged stop. The
model lets any life read any old entry, so agreement does not rest on dropping rows from before the receiver's life.

A turbine writes its replicas' incarnations into the log, so a device must derive them too. The first derivation used XXH3, which would
have been a second hash function to port. Adding the life to the process's number needs none, but gives neighbouring processes the same
incarnations, and tests number theirs 1, 2, 3. It now uses the frame's own tag under a key of zeros.

The specification covers only a turbine that is a group of its own, and `tidal keys turbine` refuses any other.
