# Drains, replacements and upgrades

**Problem.** Hosts must be taken out, replaced and upgraded for years, and none of that may cost a cycle or leave a unit
with one replica. The options below were weighed on paper; only the chosen ones were built.

## Who refuses a drain

A gateway's view is up to 400 ms old, and two gateways do not see each other's orders. So the unit decides: its
membership has room for one drained replica, and the leader proposes a drain only if the other two were reintegrated in
the last cycle. A lock among gateways would have made maintenance depend on all of them being up.

We did not send a drain as a setpoint request, though that path already applies each order once. It would have taken a
revision and a receipt, and made an operator's edit conflict with maintenance. A drain order instead names the cycle of
the last such decision, and is valid only while that is still the last. The same rule makes undoing safe: an undrain
voids a drain that is still on its way. The price is that a drain is not on disk, and is forgotten when all three
replicas restart.

Two racing engineers can both be refused, each having drained a different unit first. Letting the lower host number win
would let an order take a drain from someone who has already been told to go ahead.

## A new address

The fingerprint used to cover addresses, so one changed line meant stopping the array. Now a frame's header says where
its sender listens, and the authentication tag covers that. Taking the datagram's source address would have saved six
bytes, but anyone on the path could then resend a fresh frame and redirect a link to themselves.

## What a build is

A build is named by the linker's digest. A commit hash says nothing of the compiler or of uncommitted changes, and is
missing from a source archive. A law is identified by its results in a fixed trial as well as by a declared version,
since the version is what people forget. Before, a replica with another law would have been admitted, and then have
refused every proposal. Any such joiner made the lead change hands about every 33 cycles, for ever. Now it is not
admitted, and for any other joiner, each time that a leader stands down doubles the wait before the next.

At this point no build spoke two frame versions. That would have been code with no second version to test it against.
The first change of frames in a rolling upgrade would need a release that speaks both, which [came later](formats.md).

## Cycles missed in the rehearsal

Three runs at 400 turbines on `de64181` missed 0, 1 and 1 cycles. On `c415bd8`, turbines 56, 243 and 370 missed one
cycle together, and in another run turbine 329 missed one during its own host's restart. The stall detector saw no stall
at those two moments, and the records were not kept. We found two faults.

**Replicas shared cores.** Forty supervisors on one machine each planned alone. Working out their plans showed 40 units
with two replicas on one core, and 56, 243 and 370 were three of the four such units on core 28. Now a replica keeps to
a third of the cores, defined by their numbers, and every supervisor assigns the thirds in the same way from the
schedule.

| Plan, worked out for the rehearsal's 22 cores | Units that share a core | Most replicas on a core | Most of one host's |
|---|---|---|---|
| In turn, as before | 40 | 73 | |
| Thirds by the unit's number and the replica index | 0 | 78 | 17 |
| Thirds assigned evenly to each host (chosen) | 0 | 82 | 12 |

The 82 comes of 22 being no multiple of three; the next fullest has 68. We left the rehearsal's cores as they were.

**Controllers ended at real-time priority.** `perf record -e sched:sched_switch` showed each freeing its memory for
0.24 ms, ahead of replicas that were serving. That is about 2 ms of each of a host's four cores, and the stall detector,
whose priority is higher, cannot see it. A controller now drops its real-time priority first, and the trace shows no
such exit. Late commands on the development VM were too noisy to show a gain.

Neither explains turbine 329: its other two replicas were on different cores, and not on those of the restarting host.
Our best guess is a core that ran slowly while the unit had no redundancy. Cores do that here. In one later run, 113
decisions came over 6 ms late within 23 ms, never more than 1.3 ms apart, while no controller started or ended.

After both changes, the two runs that finished missed nothing. In them, none of 880,000 commands sent as controllers
ended or started came later than 8 ms into its cycle, and 14 of the other 8.1 million did.

**Most replicas had no fallback core.** Later it happened again: as host 32 restarted, two of its units missed one and
two cycles, and the stall detector saw nothing. Their survivors were not on its cores, and had only cores 14 to 17 in
common. A `perf` trace of eight cores through 16 restarts showed no controller held up for a cycle, so we still do not
know what happened. But taking 15 ms from one core, below the stall detector's priority, while a host is down gives the
same symptoms. The [core migrator](slow-cores.md) should fix that, and did not: on a host of four cores, two replicas in
three had no other core in their third to go to. Now they prefer their third, and take any other core rather than none.
The price, on a shared machine only, is that two replicas of a unit may be on one core for a second.

| One host down, and 15 ms taken from a core 44 times | Cycles that its 30 units missed |
|---|---|
| Fallback cores only in the same third | 69; 67 |
| Any core, if the third has none (chosen) | 6; and 4 in three quarters of a run, before a stall of the entire VM stopped turbines |

Most rehearsals used to fail for another reason:
[the lead did not return to the preferred leaders](preferred-leader.md).

## Wrong guesses

- A test had a drained replica lead while one peer was dead and the turbine could not hear the other, and expected no
  miss. The turbine stopped, and did so without the drain too: with so few clocks to read, one became unsynchronized.
  The test now keeps samples from the other replica for 100 ms, and still demands no miss.
- The rehearsal first replaced a host after a SIGKILL, and the checker found P1, P2 and P7 broken, from the cycle of the
  kill. The dead leaders' last records had gone with their supervisor. For a while we stopped it by SIGTERM instead,
  which was an easier test. Now it is killed again, judged as a site that loses records, and the script itself checks
  who admitted the new replicas, and their disks.
- We gave the rehearsal's operators idempotency keys, believing that the console used them. At 400 turbines, 46 and 54
  setpoints then ended `key_unchecked`. The console sends an id and an expiry, which need no exchange between gateways.
  For a while the operators did so too. But that is a lighter load than the one under which a run had failed, so the
  keys are back.
- At 400 turbines on the development VM, the preferred leaders never all led at once, with some 60 takeovers a second.
  We blamed forty supervisors for crowding the same cores, and spread them; nothing changed. A drill on that VM had as
  many, and its stall detector saw 353 stalls in 16 s.
