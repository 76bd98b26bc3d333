# A disk that a force passed over

## The problem

An order reaches one disk, its host goes down, and an engineer forces a start from the other two. If that host returns while the unit runs, it catches up, and the
order is gone. If it returned during another cold start, the unit was blocked as `disks_disagree` ([SEED-1](bugs/seed-1.md), [SEED-2](bugs/seed-2.md)). A second force then
did just what catching up does, since a force never takes an older generation's values. So the block cost a visit, and gave nothing back.

## Options

| Option | Why it lost or won |
|---|---|
| Keep the block, and have the campaign force twice | We had chosen that for [LISTED-27](bugs/listed-27.md). It stops a turbine for an order that the engineer has already given up. |
| Count the whole of the old generation as an ancestor | A gateway that was left out would then vouch for a unit that lacks what it had witnessed. |
| Waive the block after every force | The order may have been acknowledged, if one of the two disks has gone back. A turbine should not start by itself on that. |
| **Waive it only if nothing showed a loss** | The cold start alone reads the mark, so the gateways check as before. |

The mark is set if both disks are of one generation and the turbine knows of no later saved revision. It ends if a confirmation joins a later point of that generation, which
means that a gateway has objected. So an acknowledged order is passed over only if one of its disks has gone back and neither the turbine nor any gateway that was asked knew of it.
The promises already leave out a setpoint that a force overrides. `AUnit.NeedsASecondForceIfADiskThatTheFirstPassedOverReturnsInAPowerCut` has an acknowledged order, and passes unchanged.

We first kept the generation's id in the state. Those four bytes made a `MemberReport` too long for a row, and remembered only the last force. A bit for each ancestor takes one byte.
