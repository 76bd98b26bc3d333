# CUTS-1: A restore that cannot switch the law resets a turbine's parameters, and the parked turbine generates

**State:** fixed

**Found by:** an independent test of power cuts and faults during the operator's procedures.

**Showed:** A backup was taken under a library. The turbine went back to `pitch_and_brake`, the library was removed, and a saved cut-out of 2,000 mm/s parked the turbine. `restore --setpoints` said "Restored the setpoints of 0 turbines" and "Left out: turbines 0". Yet the cut-out was back at 3,000, and the turbine generated under `pitch_and_brake` in a flow of 2,200 mm/s. That breaks G9 and G21. It showed in both runs, and in a third with `--host-down`, where the library is there and one dead host bars the switch.

**Cause:** `drop_later_parameters` in src/apps/cli/value_restore.cpp puts the defaults among the kept parameters, and `restore_kept_parameters` gives them to the law that still runs. Only then does `restore_laws` look for the library and try the switch. Nothing stops the turbine meanwhile, or takes the values back. By the code, a backup's own kept parameters come into force in the same way.

**Fix:** A turbine whose library is missing is left out before its parameters are touched. Any other is stopped before the restore sets parameters of the law that it is about to leave, and is started only with all of the backup's values.

**Test:** The trial `a_restore_that_cannot_switch_the_law_runs_no_turbine_on_reset_parameters`.

**Cost:** Such a turbine stops briefly in a restore that succeeds, and stays stopped after one that fails.
