# SCALE-5: The doctor fails beside a turbine's side of one's own, and a long trail outlasts an upgrade's wait

**State:** open, not reached

**Found by:** independent drills and audits at full size, on a 32-core VM.

**Showed:** `tidal doctor` exits with 1 beside a healthy examples/turbine, and asks for Tidal to be run there, which breaks T6. With a trail of 7.5 GiB on busy cores, a restarted gateway was `current` after 84 s, and an upgrade waits 60 ([LISTED-34](listed-34.md)).

**Cause:** Not traced. The doctor expects an answer to its probe from every machine of the plan.

**Fix:** None yet. To try: have the doctor accept a turbine that its unit hears. Have an upgrade wait while a gateway makes progress.

**Test:** `tests/open_bugs/unit/doctor_fails_beside_a_turbines_side_of_ones_own.py`, for the doctor.

**Cost:** none
