# PROMPT-8: A stop during a restore makes it ask for a repeat, which undoes the stop

**State:** fixed

**Found by:** an independent test of the operator's tools, as a lead. It was then reproduced on the real programs.

**Showed:** An operator stopped a turbine that already had the backup's values. The restore kept the stop, but exited with 1 and said to try again. The repeat started the turbine. The manual says that an order given meanwhile counts as restored.

**Cause:** The last reading was compared with every setpoint that the restore had not sent itself. The fix of [RESTORE-1](restore-1.md) left that.

**Fix:** That reading no longer compares setpoints. Each unit has confirmed by then that it saved the backup's, or has named a later order. If a turbine is left out for another reason, the advice says that a repeat undoes later orders.

**Test:** The trial `a_stop_during_a_restore_asks_for_no_repeat_that_would_undo_it`.

**Cost:** none
