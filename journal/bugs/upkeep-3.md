# UPKEEP-3: A restore takes its own stop for an operator's, leaves the turbine stopped, and exits with 0

**State:** fixed

**Found by:** an independent test of the fixes to the operator's tools.

**Showed:** A restore had to switch two running turbines back to a library, while a program kept setting turbine 0's power limit. It stopped both for the switch, printed "Turbine 0 keeps an order that was given meanwhile", and exited with 0. Turbine 0 stayed stopped, though it ran before, ran in the backup, and nobody else had ordered a stop. That breaks T4. It showed in 2 of 2 runs, and not without the other orders. The fixes caused it, with the stop of [CUTS-1](cuts-1.md): under the earlier build both turbines run.

**Cause:** `RestoringOrders::pass_over` in src/apps/cli/restoring_orders.hpp passes over the restore's stop only if that is the very next revision. After an order for any other value, the final start conflicts with that stop, and `may_take_a_part` counts the conflict as a later order.

**Fix:** If the turbine ran until the restore's own stop, the start is conditional on that stop's revision, and the limits still on the first reading. If the answer does not show whether it ran, a conflict leaves the turbine out.

**Test:** The trial `a_restore_undoes_its_own_stop_whatever_limits_are_set_meanwhile`.

**Cost:** none
