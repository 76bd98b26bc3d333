# Monitoring: alarms without an owner, and a stop that nobody saw

Gateways receive ten reports a second from each replica, and may ask for nothing more. The options below were weighed on
paper; only the chosen ones were built.

## Who can record a stop

The first idea was for each report to carry its last ten cycles. It adds 600 bytes to every report for ever, and fails
in the case that matters most: when all three replicas are gone, the four empty cycles and the stop itself are seen by
none of them. A ring in each replica has the same hole. Asking for a recording would let readers load controllers.

So the turbine keeps it, and sends it repeatedly, one cycle per sample, while it is stopped. In normal operation that
costs one byte in a sample and two in a report, and no datagram. With all three replicas paused for 30 s and then one
restarted with an empty disk, the gateway has all 201 cycles (in a test that was then in `tests/watch`).

The worst case is every turbine at once. With all 1,200 controllers paused for 300 ms, a gateway showed one alarm for
the 400 stops and wrote 15 MB, and the three recordings that we exported were complete. It took 0.23 cores meanwhile,
against 0.11 in steady state (one run).

## Whose alarm it is

A stop has a name that all gateways know, its cycle. A lost host has none: each gateway notices at its own moment.
Rounding that moment splits one fault in two at every boundary. Electing one gateway to number alarms needs a majority,
and two gateways have none.

Instead each gateway writes its own evaluations into the ledger, and an occurrence lasts from the first raise until
every gateway that raised it has cleared it. Letting anyone clear is simpler, but a gateway with one bad link and its
healthy peer would then raise and clear for ever. The price is a rule for evaluations left behind by a gateway that is
dead or cut off from the units.

## What time it is

History keyed by UTC overlaps itself when the clock steps back, and is pruned to nothing when it steps forward. Keyed by
cycle, it gets a false hour's gap at each blackout. So it is keyed by the monotonic clock, carried across restarts, and
pruned by count.
