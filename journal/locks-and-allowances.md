# Locks and export allowances, in a full datagram

**The problem.** A maintenance lock must outlive failovers, power cuts and even a cold start from older disks. An export
limit needs each turbine's cap to change a few times a second, and to be safe with no gateway alive. Both must go through
the ground state, whose longest proposal had about 40 of its 1,472 bytes to spare.

## Where a lock lives

| Option | Why not, or why |
|---|---|
| Holder and reason in the ground state | over 100 bytes for each lock, in every proposal |
| Only in the gateways' ledger | a gateway that has lost it, or is cut off, would start the turbine |
| **A 32-bit id in the ground state, and the words in the ledger** | the unit enforces it, and losing the ledger loses only the reason |

A lock is a stop, and an unlock counts as a start. So the rule that a late start cannot undo a newer stop also keeps a
late unlock from removing a newer lock, with no new mechanism.

**Older disks.** The first idea was for a cold start to merge the turbine's locks into its initial state. That changes
setpoints without a revision, so the checker, the audit trail and the gateways would each have needed a special case. It
also revived a lock that had just been removed. Now each set carries the cycle of its last change, the actuator keeps
the newest, and a leader that finds the turbine's to be newer sends itself an ordinary lock request. The actuator holds
the turbine meanwhile, which also covers a control law that ignores its order to stop.

**What it cost.** A proposal used to be sure of room for two requests, and is now sure of one. That worst case needs a
law that uses all 256 bytes of its memory. A command with locks is longer than a frame's header, which broke the
argument that its signature cannot pass for a frame's tag, so it is signed with a leading zero.

**Wrong guess:** that only the worst case mattered. The new fields added about 60 bytes to every proposal and 6 to each
request, and a busy turbine fell from 1,000 requests a second to 830. From format 10 on, an unused field is one byte,
which gave 930. The same for the law's parameters, 16 bytes of zeros in nearly every request, gave back the rest.

## A share and an allowance

| Option | Why not, or why |
|---|---|
| Saved shares alone, summing to the limit | safe with no gateway, but a turbine in a lull wastes its share, and each correction is three disk writes |
| Saved shares that sum to more | tracks the limit, but exceeds it when the gateways die |
| **A saved share as the floor, and a leased allowance above it** | the loop costs no disk write, and lapses to something safe |

An allowance goes through the same lead time as a setpoint, or a deputy could not know it. Its priority is a fencing
token between gateways, checked at each unit, so two that cannot hear each other still cannot take turns.

## The outside audit

Someone who wrote none of it tried to break these on real arrays of 8 to 16 turbines. Under 46 faults, none of 3,338
accepted starts fell inside any of 752 locks, and nine forced cold starts all kept theirs. It found two ways in:

- **Old disks at all three replicas and at the turbine.** That cold start needs no force, so the gateways, which still
  knew of the lock, were never asked. They now restore any lock that is newer than the unit's set after a cold start.
  The turbine can begin to start until they have.
- **Most derates lifted at once** put the 10 s mean up to 3.1% over the export limit, with no fault. See
  [export-limit](export-limit.md).

`tidal campaign` then ran seeds 7180270105000000 to 7180270105099999 on c245181c. Two failed, and both fail on 0f10a36
too. **Neither is fixed.** In 7180270105003373 a turbine has no complete cycle in the judged window. In 7180270105020140
a replica that has just been assigned to its host calls itself synchronized for one cycle while it is over 500 µs off,
which breaks P5. It had not been admitted, so it could not vote or command. The cause is not traced.
