# NEW-53: A turbine without a share stays stopped while no gateway has the export order, and the status does not name that reason

**State:** open, not reached

**Showed:** Three of 20,000 fresh seeds do not recover: 3529561868346838, 3529561868353194 and 3529561868354627.
Each does if the limit is set again. This came with the fix of [NEW-24](new-24.md), whose bug was worse.

**Cause:** A unit that cold-starts without a share is not confirmed while others have one, and a gateway that
lacks the order gives it none. The state is `awaiting_locks`, and the advice lists the limit among other reasons.

**Fix:** None yet. The gateway could give it a share of zero, or at least say which reason holds.

**Test:** `tests/bugs/sim/repro/unit_without_a_share_waits_for_a_lost_export_order.sh`, as an expected failure.

**Cost:** none
