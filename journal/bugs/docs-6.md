# DOCS-6: `tidal parameters` fails during a law's rollout

**State:** fixed

**Found by:** the audit.

**Showed:** With two laws in service it printed only an exception.

**Cause:** It wanted every parameter at every turbine.

**Fix:** It skips the turbines whose law lacks the parameter.

**Test:** `LawRollout.GoesToOneTurbineThenToAllAndBackWithTheirParameters`.

**Cost:** none.

**Attacked:** With two laws in service after a partial rollout, the page and `--json` both printed.
So they did with a retired turbine.
