# DOCS-5: After a growth, `tidal up` ignores `--config`, and Modbus stays writable unasked

**State:** fixed

**Found by:** the audit.

**Showed:** A run without `--modbus-writes-as` took a Modbus write, and one with a lower rating in
`--config` ran at the old one.

**Cause:** The whole of the last run's config was reused, with that run's flags in it.

**Fix:** Only the turbines, machines and stages are kept. All else comes from this run's flags and
`--config`. A config with other machines than the array had at that stage is refused.

**Test:** `Growth.ALaterRunKeepsTheMachinesButObeysItsOwnFlagsAndConfig`.

**Cost:** Flags and `--config` must be given at each run, as they must for an array that has not
grown.

**Attacked:** After a retirement, a run without flags kept neither `--modbus-writes-as` nor
`--horizon`.
