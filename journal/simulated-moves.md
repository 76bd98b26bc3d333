# Judging replicas that move

A replica used to be one process. With spares and stages it can have a process, or *instance*, on each of several hosts,
and the scenarios, the simulator and the checker all had to follow.

## What a fault hits

| Option | For | Against |
|---|---|---|
| the replica, wherever it is | nothing changes | a spare that takes a dead host's replica is dead too |
| the processes that run as it fires | few records | a spare that is cut off starts a candidate that is not cut off |
| every instance that a host may come to run | one rule, and overlaps add up as before | a fault of a spare writes 1,200 records at 400 turbines |

We took the last. The checker keeps only the part of a fault in which its victim was the replica's assigned instance.
`host:any` skips an idle spare, or one drawn fault in four on a small array would hit nothing.

## Which host runs a replica

An instance logs when it is assigned its replica and when it loses it, but one that is dead or cut off logs neither, and
the checker should not take their word. It reads the hosts from the configurations in the history.

## What we guessed wrong

- That only a decided move leaves a replica vacant. The old host's instance leaves on the proposal. If the third replica
  died a cycle before, the move is never decided and the turbine stops. An ordered move is thus like a restart of a
  healthy replica: for about 60 ms the unit has none to spare.
- That `spare_after_s` could be checked in cycles. Cycle numbers stand still while a turbine's clock catches up after a
  step back.
- That every stage can finish once the faults have ended. Faults can swallow an undrain, or it can overtake a drain that
  is still waiting. A drained unit rightly refuses to move another replica, so the engineer of a generated stage now
  undrains every host at the end.
- That a replica on a spare needs no distant clocks. Those links avoid sharing a host, so an array of three hosts that
  had lost two had no such link left, and 40 units drifted 1.3 ms apart in 4 s. A spare's replicas now read each other.

## What the campaign found

Both are in `tests/mutants/mended.toml`.

- A spare ended a replica that had just been admitted, and deleted its file. Its candidacy had run out before its next
  report to the monitor.
- A hand-back that waited in a gateway moved a replica back to a host that was being retired. The next plan had no link
  to that host, and the replica stayed vacant for good.
