# Agreeing on each cycle

**Problem.** Two of three replicas must hold a cycle's inputs before a command leaves, a new leader must be in place
within the cycle in which the old one failed, and none of it may be wrong when a process stalls for 50 ms between any
two instructions.

## One register, no log

The entire state of a unit fits a datagram, so the thing agreed on is the state itself, and values are ordered by
(epoch, cycle). There is no log to ship, truncate or compare. Every proposal carries the state that it builds on: about
200 bytes for a quiet turbine, up to 1,400 for one that gets 40 setpoints a second. We considered sending only its hash
while followers are in step. That saves a few hundred nanoseconds of authentication and adds a second kind of proposal,
and a wasted cycle whenever a follower turns out not to be in step, so we did not build it.

With three replicas, a follower that accepts knows at once that the value is decided, since the leader accepted it
first. That saves the commit message, and later made the [backup command](backup-command.md) possible.

## Who takes over

Our first sketch had a follower that misses a proposal send a binding promise to the successor, unasked. It is one hop
shorter. But one lost datagram then binds a healthy follower against a healthy leader, and the leader must prepare a new
epoch to get that follower back. We chose a Prepare that binds nobody until it is promised, and a replica promises only
while it has no value for the cycle itself. A follower that merely cannot hear the leader sends a Prepare in every
cycle, and nothing happens.

Proposers cannot duel, because the epoch is `10 × cycle + takeover slot`, rounded up to one that the proposer owns. A
later slot always outranks an earlier one, without anyone having to learn of it and retry. The same rule makes epochs
rise across a restart of the entire site with nothing saved but the turbine's cycle number.

A leader that the turbine cannot hear looks healthy to its followers. We first meant them to vote it out on the
actuator's feedback. It is simpler for the leader to read the same feedback and fall silent: then there is only one way
to lose the lead, and the takeover slots handle it.

## Replicas that forget

Promises are not written to disk: a sync takes milliseconds and the cycle has ten. A restarted replica is therefore a
new incarnation with no vote, until it sees a *decided* state that names it. "Decided" matters: a leader may build on
its own undecided value, so a *joiner* (a replica that awaits admission) can be named in a proposal that no third party
has seen. `Proposal::members_are_committed` carries that one bit.

When two replicas forget, the unit cold-starts from its disks. Two traps that we found on paper:

- A survivor's promise must carry its last *decided* setpoints, not its last accepted ones. An isolated leader can hold
  revisions 8 and 9 that nobody saw, while the other two acknowledged a different 8.
- All three disks can be old and nobody would know. So commands tell the turbine the newest revision that two disks have
  held, and its feedback vetoes a cold start from anything older. We first thought of feeding back the revision *in
  force*. That would block a unit after an ordinary power cut, since a revision can take effect before a slow disk has
  it.

## Either member can attest to an admission

A campaign seed stopped a turbine whose leader failed three seconds after another replica had restarted. The plant had
been paused meanwhile, so nothing was decided. In the first cycle after, the leader and the follower decided the
joiner's admission, and the leader fell silent. But a replica joined only on a proposal that built directly on a decided
state, and a follower cannot propose without a promise. So every rejoin had one cycle in which the admission was
decided, but the joiner could not yet help to elect a leader.

We first blamed the silence, and designed three ways to admit a replica without a sample:

- **Idle cycles**, decided with no sensors. They use up cycle numbers that the turbine has not opened, and a cold start
  relies on that never happening.
- **Amendments**, which change the members and no cycle. Safe, but they need takeovers, and there are only ten epochs to
  a sampled cycle.
- **A certificate from both others**, outside the register. That is a second protocol to prove.

All three fail on one thing: with the turbine silent and a replica dead, the other two have too few clocks to stay
synchronized, and P5 requires them to be silent. So we built none, and removed the useless cycle instead.

- A replica that knows a decided state that names the joiner attests to that in its Prepares and proposals. The joiner
  may then promise. Its promise carries no value, and needs none: the proposer holds all that the joiner forgot.
- The joiner asks to join from its first frame, while its clock is still cold, and votes once the clock is synchronized.

So the first command after a silence now comes with the admission. In 5,000 seeds, 227 had a takeover on a joiner's
promise. The model holds with the new rule. Without the attestation it breaks, though only with four epochs: at three,
where we looked first, it passed.

We later built the third after all ([KNOWN-19](bugs/known-19.md)). It needs no synchronized clock, since it goes in
heartbeats and commands nothing.

## Setpoints

Each replica answers the gateway for its own disk, and the gateway waits for two such answers. Collecting the two
confirmations at the leader would cost a hop, and state to lose at a takeover.

The only refusal that a unit gives is "expired", read off a decided state. A quick "table full" from the leader looked
more helpful, but the same request is waiting at both followers, and one of them may lead in the next cycle. A refusal
has to be final, so a request that finds no room waits for its expiry.
