# ORDERS-8: The command line stays with a gateway that hears no unit

**State:** fixed

**Found by:** the audit.

**Showed:** Locks, restarts and even stops failed, with a sound gateway at hand.

**Cause:** The client took cycles and known stops from whichever gateway answered first.

**Fix:** `/cycles` lists the turbines that its gateway does not hear, and the client prefers the
gateway that lists the fewest. A 503 would not do: in a short outage no gateway hears the unit, and
a stop must still be sent.

**Test:** `AClientOfTwoGateways.TheOneThatHearsTheUnitsGetsTheOrder`.

**Cost:** While a unit is silent, a command asks each gateway for its cycles.

**Attacked:** Broke for a gateway that hears one replica of each unit. It listed none, though it can
get no order saved. A unit is now listed unless two replicas are heard
(`MonitoringApi.ListsAUnitAsUnheardIfTooFewReplicasAreHeardToSaveAnOrder`).
