# LISTED-35: One bad map or crashing driver stops a whole plant

**State:** open, not reached

**Found by:** a review of the project's own record ([docs/turbine-map.md](../../docs/turbine-map.md), [NEW-174](new-174.md), [docs/control-law.md](../../docs/control-law.md)). It has been reproduced.

**Showed:** Beside one bad map, the sound turbine stayed `no_samples`. By the record, a plant also sends nothing until its first save, and a built-in law that exits ends all three replicas. That breaks R5, P12 and P14.

**Cause:** src/turbine/run/real_plant.cpp gives up at the first bad map, and runs all drivers in one process.

**Fix:** None yet. To try: keep only that turbine stopped, and say why.

**Test:** `tests/open_bugs/device/one_bad_map_keeps_a_whole_plant_down.py`, for the map.

**Cost:** none
