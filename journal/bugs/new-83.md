# NEW-83: A plant that was paused for 12 s or more stops every turbine

**State:** fixed

**Found by:** a tester of the core.

**Showed:** After it woke, every turbine went 19 to 47 more cycles without a command, and stopped. Without ride-through the farm latched.

**Cause:** A node reads 256 datagrams a wake, oldest first. Timely commands waited behind all that had piled up.

**Fix:** A node that has slept for over half a second drops what is left of that backlog, if it is older than 100 ms.

**Test:** `APort.DropsWhatPiledUpDuringALongSleep`, and `tests/bugs/promises/repro/paused_plant_stops_every_turbine.py`.

**Cost:** That one wake is longer, by the time that it takes to empty the socket.
