# SITE-11: A key rotation cannot always be finished, and does not shut out a stolen gateway

**State:** open, not reached

**Showed:** After an interrupted `tidal keys rotate`, every later run of the playbook fails. Two machines that were left out of a
rotation never rejoin. A stolen gateway's `gateway.token` still stops every turbine after a rotation.

**Cause:** The playbook copies the old keyrings and then skips a step. Two machines with old keys agree with each other, so
neither exits, and a reload is refused. The manual does not have the site token replaced.

**Fix:** None yet.

**Test:** `tests/bugs/site/repro/interrupted_rotation_cannot_be_finished.py`,
`tests/bugs/site/repro/machines_left_out_of_rotation_never_rejoin.py`,
`tests/bugs/site/repro/stolen_gateway_outlives_rotation.py`, as expected failures.

**Cost:** none
