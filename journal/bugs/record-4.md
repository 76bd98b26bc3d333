# RECORD-4: `tidal set --run` undoes a stop that was saved after a gateway had the order

**State:** fixed

**Found by:** an independent check of clients' requests against the promises, on real processes.

**Showed:** The first copy was held up for 0.3 s, and the second reached a gateway whose frames were lost. A stop was saved. The first copy then arrived, and the turbine started, 15 times of 15.

**Cause:** The first copy named no `known_stops`, so its late arrival dated it. The console's restart did the same.

**Fix:** Both read the stops anew, and name them in every copy. The console's order to run names its revision in every copy, and the OPC UA bridge sends one copy, with its stops.

**Test:** `AnOrderToRun.NamesTheSameStopsAndExpiryInEveryCopy`.

**Cost:** One more read before a restart from the console. The command line already made it.
