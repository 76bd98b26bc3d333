# KNOWN-11: Cycles are commanded twice after the plant's disk has failed unnoticed

**State:** fixed

**Found by:** the audit.

**Showed:** After 61 minutes of failing saves and a power cut, the turbine resumed 5,690 cycles
before the last that it had obeyed.

**Cause:** A turbine resumes an hour after its last save, and it runs on while its saves fail.

**Fix:** While a turbine reports that its disk is failing, its replicas save a ceiling of their own,
an hour ahead, and renew it every half hour. A cold start that finds the turbine restarted begins
beyond it.

**Test:** `AUnit.KeepsACeilingForATurbineWhoseSavesFail`.

**Cost:** Two saves an hour at each replica while the fault lasts. A field in the replica's store,
in format 11.

**Attacked:** Two replicas' disks emptied in turn and two power cuts in a row, and a forced cold
start from one disk that had the ceiling. Each began beyond it.
