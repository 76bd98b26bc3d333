# SHED-1: A host that is short of CPU sheds low turbines too

**State:** fixed

**Found by:** a site of 280 turbines in stations, on hosts of one core, while tracing [SCALE-3](scale-3.md).

**Showed:** Turbines 70 to 79 missed 13% of their cycles, and 120 to 129 missed 30%, while 180 to 189 missed none. By P21 the highest are shed, and other units lose nothing.

**Cause:** Each lane shed its own highest turbines, and the lanes of one core took turns. With stations a lane has a batch of low turbines and one of high, so one lane's low batch waited for the high ones of five others.

**Fix:** A host's lanes tell each other the best turbine that each has left waiting, and none wakes a batch while a better one waits on its core. The lowest 120 then missed nothing ([stalls-and-shedding](../stalls-and-shedding.md)).

**Test:** `HostsThatAreTooSmall.ShedTheHighestTurbinesOfGroupsOfOne` and `HostsThatAreTooSmall.ShedWholeGroupsFromTheHighest`.

**Cost:** On a full core, lanes that give way still take a turn between batches.
