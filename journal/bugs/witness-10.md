# WITNESS-10, RECORD-1: A held unit takes a higher limit that comes beside a stop

**State:** fixed

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** `{"run": false, "power_limit_w": 500000}` raised a held turbine's limit from 100 kW. By P8 and P16 a held unit takes no higher limit. Modbus and `tidal set --stop --power` can send the same.

**Cause:** `loosens` in src/core/unit/interlock.cpp exempts every change that has a stop. The gateway splits a change only under a condition or after a hang.

**Fix:** From format 13 a held unit takes the stop and leaves the limits out, if one is higher. Its receipt says so, and every attempt is answered `saved` with a reason. [The design](../format-13.md).

**Test:** `AStopWithALimit.LeavesAHigherOneBehindInAHold` and `AStopWithALimit.TakesALowerOneAlongInAHold`.

**Cost:** none
