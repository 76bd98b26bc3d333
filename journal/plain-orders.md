# Plain orders, and keys at gateways that are cut apart

## The problem

An order without an expiry or a condition was dated by its arrival. A delayed order to run undid a stop that had been saved 3 s earlier
([WITNESS-2](bugs/witness-2.md)). We had held that no fix was possible, because the gateway gets the same bytes as from a client that has just sent them.
That overlooked the connection: no order is older than the handshake before it.

## Options

None of these was a question of speed, so they were reasoned and not measured.

| Option | Outcome |
|---|---|
| Demand an expiry with every order | It would end Modbus, and every documented `curl` example. |
| Date an order by the connection's last answer | Wrong under pipelining. A write that was sent behind a read, before that read's answer, would count as new. |
| Refuse every order on a connection that is older than 45 cycles | A SCADA system keeps its connection for weeks, so none of its writes would pass. |
| Answer such an order with a 307, which most clients follow by themselves | It defeats the purpose. A client that is still waiting after a stall of 3 s would resend its order to run, and undo the stop. |
| Compare the gateway's own view with its view at the opening | The stalled path has usually cut that gateway off from the units too, so its view is stale just when it matters. To refuse for every unheard turbine would let one dead turbine block a curtailment of the farm. Kept only for keyed orders and the export limit, whose clients can open a new connection at once. |
| Send the order with the revisions that were known at the opening, as if it had `if_revision` | Kept. The unit already checks that condition for each value, at no cost in time. |

## What the chosen rule needed

- **The connection's own orders.** One revision for each turbine is not enough. After another client's speed limit, the connection's own power limit would
  have raised that revision past it. So the connection keeps a revision for each value, and moves them all on only while nobody else has made one in between.
- **The opening's true time.** The kernel makes the connection when the handshake's last segment arrives, and a stall can hold that segment together with the order.
  So the opening is moved back by the handshake's round trip, or by the kernel's back-off if it has resent its answer.
- **Closing after each plain order over HTTP.** To close only on a conflict would refuse many orders of clients that keep their connections and share a few busy turbines.
  A client that is told to connect anew is never refused. A request that has already arrived is still served, since it may be a stop.
- **Keys.** Every gateway must send the same request under a key, so a condition that depends on one connection cannot go to the unit. The gateway checks it before it claims the key.

A test of the running system then found two holes. A held stop, with an order to run behind it, undid another's stop, because the connection's own stop had covered that one's
revision. So its own stop now counts only if the turbine was running before it. And the gateway's own check trusted a view that counts as current for 40 cycles, so it passed a keyed order
at a gateway that had just lost the hosts, in four runs of four. That check, and the export limit's, now wait for reports that are newer than the order.

A third hole was an export limit that stood at a gateway which could reach no unit. We could have dated the held order's ordinal by its connection's opening.
But then an order that was answered 504 could later have replaced one that was answered 200. So on an old connection the gateway first asks all the others what they hold, and refuses if one is silent.

The cost that remains is at Modbus: a restart of a stop that is newer than the connection takes two writes. Changes that are not orders, such as a drain or a new role,
still count from their arrival and end with their connection.

## Keys at gateways that are cut apart

Two bodies under one key were both saved if they named different turbines ([LISTED-8](bugs/listed-8.md)). We had held that only a new third party could order the claims.
But every unit already admits only one of two gateways that are alone. So one fixed unit can be that party: the lowest turbine in service.

We first thought of a second claim under a derived key, which would have reused all the code. It needs a second write to the ledger, and each write may wait 150 ms of an
order's 450. So the one claim names the arbiter's expiry too, and is sent there only if its gateway turns out to be alone. An order that the arbiter does not admit is still sent to its
units with an expiry that is long past, so that a repeat learns what became of its first attempt.

## Tests that changed

| Test | Change |
|---|---|
| `ACallsDeadline.DISABLED_CountsFromWhenAPlainOrderWasSent` | Its scripted units check no condition. It now demands that the unit is sent the revision of the opening. A trial on real processes demands the outcome. |
| The open case of LISTED-8 | It became a trial with three splits of the turbines, and random moments. |
| The clients of the trials and of the mixed load | Each sends a plain order on a new connection, as the changelog tells users to. |
| The outside judge of revisions | It allows one revision that changes nothing, at the lowest turbine, for a keyed order whose answer names it or is unknown. |
| Tests of keys at a gateway that is alone | The scripted arbiter now answers before the order is sent. What they demand is unchanged. |
| `Expectations.AFigureOverItsLimitUnmeasuredOrMisspeltIsAMiss` | Split, since a misspelt figure is now refused before the run. |
| The checker's rule that a survivor asks for the stop | It no longer blames one that stepped that cycle only after the stop ([SEED-5](bugs/seed-5.md)). |
| `NoFalseAlarm.ForLimitsThatAnEarlierRunSavedUnderOtherRatings` | It doubles the rating where it halved it, since a law no longer gets a limit above the rating. A trial checks the records of a derated site. |
