# Drains, replacements and upgrades

**Problem.** Hosts must be taken out, replaced and upgraded for years, and none of that may cost a cycle
or leave a unit with one replica. The options below were weighed on paper; only the chosen ones were built.

## Who refuses a drain

A gateway's view is up to 400 ms old, and two gateways do not see each other's orders. So the unit decides:
its membership has room for one drained seat, and the leader proposes a drain only if the other two were
whole in the last cycle. A lock among gateways would have made maintenance depend on all of them being up.

We did not send a drain as a setpoint request, though that path already applies each order once. It would have
taken a revision and a receipt, and made an operator's edit conflict with maintenance. A drain order instead names the
cycle of the last such decision, and counts only against that. The same rule makes undoing safe: an undrain voids
a drain that is still on its way. The price is that a drain is not on disk, and is forgotten when all three replicas are.

Two racing engineers can both be refused, each having won a different unit. Letting the lower host number win
would let an order take a drain from someone who has already been told to go ahead.

## A new address

The fingerprint used to cover addresses, so one changed line meant stopping the array. Now a frame's header says
where its sender listens, under the tag. Taking the datagram's source address would have saved six bytes, but
anyone on the path could then resend a fresh frame and draw a link to themselves.

## What a build is

A build is named by the linker's digest. A commit hash says nothing of the compiler or of uncommitted changes,
and is missing from a source archive. A law is known by its results in a fixed trial as well as by a declared
version, since the version is what people forget. Before, a replica with another law would have been admitted, and then
have refused every proposal. Any such newcomer made the lead change hands about every 33 cycles, for ever.
Now it is not admitted, and for the others each stand-down doubles the wait before the next.

No build speaks two frame versions. That would be code with no second version to test it against. The first
change of frames that must roll will need a release that speaks both.

## Wrong guesses

- A test had a drained replica lead while one peer was dead and the turbine could not hear the other, and
  expected no miss. The turbine stopped, and did so without the drain too: with so few clocks to read, one grew
  unsure. The test now keeps samples from the other replica for 100 ms, and still demands no miss.
- The rehearsal first replaced a host after a SIGKILL, and the checker found P1, P2 and P7 broken, from the cycle of the
  kill. The dead leaders' last notes had gone with their supervisor. For a while we stopped it by SIGTERM instead, which was an easier test. Now it is killed
  again, judged as a site that loses records, and the script itself checks who admitted the new replicas, and their disks.
- We gave the rehearsal's operators idempotency keys, believing that the console used them. At 400 turbines, 46 and 54
  setpoints then ended `key_unchecked`. The console sends an id and an expiry, which need no word between gateways.
- At 400 turbines on the development VM, leaders never all came home, with some 60 takeovers a second. We blamed
  forty supervisors for crowding the same cores, and spread them; nothing changed. A drill on that VM had as
  many, and its witness saw 353 stalls in 16 s.
