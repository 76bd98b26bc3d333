# SITE-8: Two engineers can take two hosts away, since a drain has no owner

**State:** open, tried

**Showed:** Two `tidal upgrade` began together, restarted two hosts at once, and stopped every
turbine. An upgrade also undrained a host that somebody else had drained.

**Cause:** A second drain of a host succeeds, and any undrain ends it. The upgrade took no lock.

**Fix:** `tidal upgrade` locks the site's folder, as `tidal grow` does. It notes its own drains
there, and stops at any other. The manual runs the playbook under the same lock. Still open: a drain
has no owner in the unit, which needs a new format. So engineers with two copies of the folder, or
who drain by hand, can still end each other's drain, as does the playbook.

**Test:** `AnUpgrade.IsRefusedWhileAnotherEngineerChangesTheSite` and
`AnUpgrade.LeavesAloneAHostThatSomebodyElseHasDrained`. No test shows what is left.

**Cost:** `tidal upgrade --restart` must be able to write beside its config.

**Attacked:** A refused drain left its note behind, so the next upgrade took a later drain by hand
for its own. The note now goes:
`AnUpgrade.LeavesAloneAHostThatSomebodyDrainedAfterItsOwnDrainWasRefused`. It still stays if the
upgrade's own drain is ended by hand, and another is made before the next run.
