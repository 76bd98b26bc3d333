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
