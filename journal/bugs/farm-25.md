# FARM-25, PROMISES-11: A gateway that hears nothing shows an old export limit as in force

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway that was cut off said `limited`, `in_force: true` and `mean_w: 0`. One with a new disk
said `off`.

**Cause:** The status used the last shares heard, of any age, and averaged the output of no turbines.

**Fix:** With most turbines unheard the state is `unknown` and they count as lacking. There is then no mean,
and no `tidal_export_exceeded`, unless the rest alone exceed the limit. The console says how many turbines its
output leaves out.

**Test:** `ExportRoutesTest.ShowsNoLimitAndNoOutputOnceItHearsNoTurbine`.

**Cost:** `output_w` is null when no turbine is measured.

**Attacked:** With real processes and three gateways, one heard one unit of four while the limit was changed,
and later two of four with a new disk and no other gateway. It said `unknown` both times, with no mean. With
the plant dead, the limit was shown with no output and no mean.
