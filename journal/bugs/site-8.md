# SITE-8: Two engineers can take two hosts away, since a drain has no owner

**State:** fixed

**Found by:** the audit.

**Showed:** Two `tidal upgrade` began together, restarted two hosts at once, and stopped every
turbine. An upgrade also undrained a host that somebody else had drained.

**Cause:** A second drain of a host succeeded, and any undrain ended it. The upgrade took no lock.

**Fix:** In format 11 each unit decides a drain together with its owner: a hash of the account and
the place, which for the command line is the user, the machine and the site's folder. Anybody else's
drain or undrain of that host is refused. `tidal undrain --force` ends it, and is audited as such.
`tidal upgrade` also locks the site's folder and notes its own drains there, which keeps two runs
from one place apart.

**Test:** `AMixedUnit.KeepsADrainForItsOwnerThroughAColdStart`,
`AMixedUnit.GivesADrainToOnlyOneOfTwoWhoAskAtOnce`,
`AnUpgrade.IsRefusedWhileAnotherEngineerChangesTheSite` and
`AnUpgrade.LeavesAloneAHostThatSomebodyElseHasDrained`.

**Cost:** Up to three bytes in a proposal, which are its last. The hash has 16 bits, so one pair of
owners in 65,535 counts as one. To end one's own drain from another place takes
`--force`, which the console lacks. `tidal upgrade --restart` must be able to write beside its config.
A unit in format 10 has no room for an owner, and the older gateways know of none, so during the
upgrade to format 11 only the folder's lock and notes protect. Two people who share an account, a user and
a folder are one owner.

**Attacked:** The first fix was the lock and the notes alone. A refused drain left its note behind
(`AnUpgrade.LeavesAloneAHostThatSomebodyDrainedAfterItsOwnDrainWasRefused`), and two copies of the
folder got round both. With the owner, a drain, an undrain and an upgrade from a copy were refused.
In eight simulated runs two hosts were drained within 50 ms while a leader died, and a third after a power cut.
Every promise held.
