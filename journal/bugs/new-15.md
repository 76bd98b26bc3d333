# NEW-15: `if_revision` without a generation undoes a stop after every disk was emptied

**State:** fixed

**Showed:** An operator saw revision 3. All three replicas and the plant lost their disks, and a stop
was saved as revision 1. An order to run with `if_revision` 3 undid it. With `if_generation` it is
refused. This is what is left of [KNOWN-2](known-2.md).

**Cause:** A unit whose disks are all empty takes itself for new, and a new unit trusts a bare number,
even one above its newest revision.

**Fix:** From format 11, an order to run that gives `if_revision` without `if_generation` lifts no stop.
That holds even with `known_stops`, which the command line reads only when it sends. Every gateway
judges so from the request alone. Other values can still be overwritten: [NEW-19](new-19.md).

**Test:** `OrdersToRun.WithARevisionButNoGenerationLiftNoStopAndAreToldWhatToSend`.

**Cost:** Interface. At a turbine that has ever been stopped, such an order is refused as
`stopped_since` after half a second, and the answer says what to send. The console sends both already.
