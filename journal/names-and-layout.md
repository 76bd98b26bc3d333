# Names and layout

**The problem.** A reader who knew Kopetz and Lamport could not find them here. The code spoke of founding, claims, seats
and keepers; "whole" had three meanings, and 23 type names were defined twice. A setpoint crossed seven of the gateway's
folders, up and down. `Replica` was one class in six files. The rule for the change was that behaviour stays the same.

## How we knew that nothing changed

`scripts/same-seeds OLD NEW` simulates 100 campaign seeds with both builds, and compares every command, hash, setpoint,
event and report byte for byte. It takes ten seconds, so it ran after every step. Renames and moves were tables that a
script applied, so that work in several folders could go on at once and be replayed. The planted bugs' quotations now
match across line breaks, since every rename moved those.

## The replica

| Option | For | Against |
|---|---|---|
| Roles that keep a reference to the `Replica` | the smallest edit | nothing can be tested alone, and a replica could no longer be copied, as the fuzzers do |
| Roles that take each thing that they need as an argument | every dependency shows | six or seven arguments to most calls |
| **Roles that own their state, and are handed one context** | a test drives one role with a context and nothing else | the context is shared, and any role may write to it |

The context holds only what nearly every role needs: the round, the sample, the agreement, the failure detector, the
persister and the outbox. The endpoint and the other roles are explicit arguments. `tests/unit/roles_test.cpp` drives
each role alone.

**Wrong guess:** that moving a member would change what a seed does, because `corrupt_state` picks its bit by an offset
in memory. That is why `Endpoint` was left unsplit. But the checksum finds any flipped bit, so which one it is does not
matter: the replica's members all moved, and the seeds came out the same.

## The other folders

- **The core depended on the plant**, since the turbine's node held the simulated rotor. A virtual interface would have
  made the node immovable, so it is a template over the controlled object, instantiated once in `src/plant`.
- **The gateway** has nine folders, by subject. The router needs accounts and the audit trail, and both have routes of
  their own. We weighed one folder of routes on top (the old layout, which cut each subject in two) and middleware
  (which would reorder the checks). Two small interfaces in `http` won. A new setpoint was named in seven of the
  gateway's files, and now in two: one table, and the Modbus map.
- **Wrong guess:** that the gateway's link was pure. It called into `os` for the laws. The layer check now holds it to
  the core's rule, and also refuses any type name that is defined twice.
- **A trap:** members named in `NLOHMANN_DEFINE_TYPE` are JSON keys, so a rename would have changed what gateways
  exchange. Those keys are now spelt out, and a test pins them.
- **Old words stay in interfaces**: JSON keys, CSV values, data folders and scenario verbs. To rename those that are
  free to change, beside those that are not, would have given one thing two names. The glossary lists them.

## The harnesses

There were ten ways to launch an array, six to judge one, five loads and three stall detectors. `tests/system` now has
one of each, beside `tidal check`. C++ and TypeScript tests keep thin wrappers of the same `tidal up` and `tidal host`:
to launch through Python would have put a second process in each test to save 30 lines. `tidal drill` keeps its own load
and detector, because it must not need Python and the outside judge must not rest on it. `deploy/rehearsal` launches by
Ansible, which is what it tests.

A second reader compared old and new function by function, and found six places where the move had weakened a test,
such as a replica's move excusing outages in every audit. All six were restored. Their author had noticed three.

## Libraries

We took one: Boost.Describe, for the names of the replica's rare branches. These were weighed by reading, not measured:

| Library | Why not |
|---|---|
| `boost::static_vector` | not trivially copyable, and the state is checksummed as bytes |
| `<random>`'s distributions | they differ between standard libraries, and a seed must replay anywhere |
| Boost.Graph, for choosing leaders | another matching is another schedule, which could not join a running array |
| Boost.URL | it would replace 45 lines, and is stricter than what we serve today |
| Boost.Process, `posix_spawn` | a child needs its parent-death signal set before `exec` |
| Asio, for a controller's socket | no `recvmmsg` with the kernel's time stamps |
| libsystemd | it would replace 12 lines |

**Wrong guess,** made separately for every folder: that there was much dead code to delete. There was almost none, and
plain sentences are longer than riddles. The files fell by 30%, and the lines by less than 1%.

## A first reader

Someone who had not seen the code explained agreement, clock synchronization and reintegration correctly from
`src/core` alone, and listed 28 stumbles. The worst were comments that claimed more than the code does:

- The clock's header promised a bound to two other clocks. One of its two proofs allows twice the bound to the second,
  so the precision is twice the bound. The turbine's clock also has a privilege that "no masters" hid.
- The argument for recovery without a disk asserted its key step, and left out the forced cold start.
- "Paxos on a single register" was wrong: it is Multi-Paxos with the log folded into the state.

Those and most of the others are rewritten. "Step", "restart" and "probation" still have two meanings each, and
`clock/node.hpp` is not about clocks. **One question is open.** A replica that relies on its peers' readings assumes
that they cannot lose synchronization, step and regain it within four cycles, and a half step can. It is at most one
bound, and towards the turbine. No campaign has shown it to break P5, and we have no proof that it cannot.

## What the audit found afterwards

The first full run of the new tree failed one audit: "replica 0 took part in cycle 1677, before it was admitted". That
replica had led a cold start, and its first votes came late. It was a member by its promises, but logged `admitted` only
when it first learnt of a decision. The old code did the same, and `tidal check` had two special cases to excuse it. The
leader of a cold start now logs its admission at once, and the special cases are gone. That moves one line of
`events.csv` for each cold start, so the comparison of seeds is of the commit before, d6e65f3b.

Seven planted bugs had moved into headers, which the planting could not edit, and the check of quotations did not notice.

## The cost

None that we can measure. `tidal drill scenarios/calm.toml`, cut to 15 s, ran on 0f10a36 and 6a09437b in turn, on 32 cores:

| | Controllers' cores | Withheld CPU, s | Memory for each, KiB |
|---|---|---|---|
| before | 7.58, 6.81, 8.13, 7.15 | 15.1, 0.5, 26.6, 0.6 | 271 to 279 |
| after | 7.53, 6.88, 7.47, 7.25 | 6.0, 1.1, 7.3, 0.9 | 265 to 266 |
