# SHORE-4: A library's log overwrites its own records

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** A library that logged 20 values passed its test, and made 13.5 kWh in place of 15.1, because one value had become its lowest pitch.

**Cause:** Record 63 says where the log begins, and was zero. So were the records of the ratings.

**Fix:** Every record that OpenFAST fills in, and whose value Tidal knows, has that value ([a library's stop](../a-librarys-stop.md)).

**Test:** `Library.CommandsTheSameHoweverManyValuesItLogs` and `LibraryLaw.GivesALibraryTheRatingsAndTheLastCommandInOpenFastsRecords`.

**Cost:** A library that reads those records now behaves as it does in OpenFAST, and so differently from before.
