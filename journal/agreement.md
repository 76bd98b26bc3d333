# Agreeing on each cycle

**Problem.** Two of three replicas must hold a cycle's inputs before a command leaves, a new leader
must be in place within the cycle in which the old one failed, and none of it may be wrong when a
process stalls for 50 ms between any two instructions.

## One register, no log

The whole state of a unit fits a datagram, so the thing agreed on is the state itself, and values are
ordered by (epoch, cycle). There is no log to ship, truncate or compare. Every proposal carries the
state that it builds on: about 200 bytes for a quiet turbine, up to 1,400 for one that gets 40
setpoints a second. We considered sending only its hash while followers are in step. That saves a few
hundred nanoseconds of tagging and adds a second kind of proposal, and a wasted cycle whenever the
guess is wrong, so we did not build it.

With three replicas, a follower that accepts knows at once that the value is decided, since the leader
accepted it first. That saves the commit message, and later made the
[reserve command](last-gap.md) possible.

## Who takes over

Our first sketch had a follower that misses a proposal send a binding promise to the successor,
unasked. It is one hop shorter. But one lost datagram then binds a healthy follower against a healthy
leader, and the leader must claim a new epoch to get it back. We chose a claim that binds nobody,
granted only by a replica that is itself still without a value. A follower that is merely deaf claims
every cycle and nothing happens.

Claimants cannot duel, because the epoch is `10 × cycle + slot of the turn`, rounded up to one that
the claimant owns. A later turn always outranks an earlier one, without anyone having to learn of it
and retry. The same rule makes epochs rise across a restart of the whole site with nothing saved but
the turbine's cycle number.

A leader that the turbine cannot hear looks healthy to its followers. We first meant them to vote it
out by the turbine's echo. It is simpler for the leader to read the same echo and fall silent: then
there is only one way to lose the lead, and the turns handle it.

## Replicas that forget

Promises are not written to disk: a sync takes milliseconds and the cycle has ten. A restarted replica
is therefore a new incarnation with no vote, until it sees a *decided* state that names it. "Decided"
matters: a leader may build on its own undecided value, so a newcomer can be named in a proposal that
no third party has seen. `Proposal::members_are_committed` carries that one bit.

When two forget, the unit is founded anew from its disks. Two traps that we found on paper:

- A survivor must offer its last *decided* setpoints, not its last accepted ones. An isolated leader
  can hold revisions 8 and 9 that nobody saw, while the other two acknowledged a different 8.
- All three disks can be old and nobody would know. So commands tell the turbine the newest revision
  that two disks have held, and its echo vetoes a founding from anything older. We first thought of
  echoing the revision *in force*. That would hold a unit after an honest power cut, since a revision
  can take effect before a slow disk has it.

## A newcomer that either can vouch for

A campaign seed stopped a turbine whose leader failed three seconds after another replica had restarted.
The plant had been paused meanwhile, so nothing was decided. In the first cycle after, the leader and the
follower decided the newcomer's admission, and the leader fell silent. But a newcomer joined only on a
proposal that built directly on a decided state, and a follower cannot propose without a promise. So
every rejoin had one cycle in which the admission was decided and of no use.

We first blamed the silence, and designed three ways to admit a replica without a sample:

- **Idle cycles**, decided with no sensors. They use up cycle numbers that the turbine has not
  opened, and founding relies on that never happening.
- **Amendments**, which change the members and no cycle. Safe, but they need takeovers, and there are
  only ten epochs to a sampled cycle.
- **An endorsement from both others**, outside the register. That is a second protocol to prove.

All three fail on one thing: with the turbine silent and a replica dead, the other two have too few
clocks to be sure of, and P5 has them say nothing. So we built none, and closed the useless cycle instead.

- Whoever knows a decided state that names the newcomer says so in its claims and proposals. The newcomer
  may then promise. It has no value to offer, and needs none: the claimant holds all that it forgot.
- It asks to join from its first frame, while its clock is still cold, and votes once that is sure.

So the first command after a silence now comes with the admission. In 5,000 seeds, 227 had a takeover on a
newcomer's promise. The model holds with the new rule. Without the vouching it breaks, though only with four epochs: at three, where
we looked first, it passed.

## Setpoints

Each replica answers the gateway for its own disk, and the gateway counts to two. Collecting the two
confirmations at the leader would cost a hop, and state to lose at a takeover.

The only refusal that a unit gives is "expired", read off a decided state. A quick "table full" from
the leader looked kinder, but the same request is waiting at both followers, and one of them may lead
in the next cycle. A refusal has to be final, so a request that finds no room waits for its expiry.
