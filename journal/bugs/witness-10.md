# WITNESS-10, RECORD-1: A held unit takes a higher limit that comes beside a stop

**State:** open, not reached

**Found by:** an independent test of orders, holds and the export limit.

**Showed:** `{"run": false, "power_limit_w": 500000}` raised a held turbine's limit from 100 kW. By P8 and P16 a held unit takes no higher limit. Modbus and `tidal set --stop --power` can send the same.

**Cause:** `loosens` in src/core/unit/interlock.cpp exempts every change that has a stop. The gateway splits a change only under a condition or after a hang.

**Fix:** None yet. To try: always send a stop apart from its values. Splitting only in a hold would have two gateways send two bodies under one id. That needs a new format.

**Test:** `tests/open_bugs/cluster/a_held_unit_takes_a_higher_limit_beside_a_stop.py`.

**Cost:** none
