# SHORE-1: Tidal undoes a library's own shutdown

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** With `SD_Mode` on, ROSCO feathered the blades. Once the rotor was nearly at rest, Tidal started it again, over and over, and recorded no stop. Records 35 and 36 were ignored.

**Cause:** src/core/law/library_law.cpp erased the library's state in every cycle in which the turbine did not generate, a ride-through included.

**Fix:** Records 35, 36 and 98, or feathering a slow rotor, give the law fault `shut_down`. A ride-through only pauses the library. Before its state is erased in any other stop, it must show that it wants to run ([a library's stop](../a-librarys-stop.md)).

**Test:** `ALibrarysShutdown.LatchesAStopWhateverInterruptsIt`, `ALibrarysShutdown.OfRoscoLatchesAStopWhateverInterruptsIt`, `ALibrarysShutdown.IsFoundAtTheNextStopIfItOnlyIdlesTheRotor` and `FailingLibrary.GivesItsCauseAndIsThenAsNew`.

**Cost:** Under a library, a stop that has begun goes on until the rotor is at rest.
