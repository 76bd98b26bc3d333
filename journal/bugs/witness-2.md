# WITNESS-2: An order that was given up undoes a later limit when a link heals

**State:** fixed

**Found by:** an independent test of the gateways' orders and holds, on real processes.

**Showed:** A client sent "off" and 500 kW into a dead link. The other gateway then saved 400 kW for the farm and 50 kW for the turbine. The link healed, and both old orders applied. Later, a delayed plain order to run undid a stop that had been saved 3 s earlier.

**Cause:** A plain order was dated by its arrival. [One deadline](../doubt-and-deadlines.md) for each change mended that only where the gateway saw the sender close its connection.

**Fix:** A plain order is [as old as its connection](../plain-orders.md). On an older connection than a request's lifetime, it carries the revisions and stops that were known at the opening, and the unit refuses it if another has changed them.

**Test:** The trials `an_order_that_was_held_up_undoes_no_later_one` and `a_lasting_connection_is_refused_only_after_anothers_change`, `LastingConnections.*` and `ACallsDeadline.CountsFromWhenAPlainOrdersConnectionOpened`.

**Cost:** A client that keeps its connection repeats one write after another's change, and over Modbus each restart of a stop that is newer than its connection. A plain order ends its HTTP connection. A listed proxy's clients must send an expiry or a condition.
