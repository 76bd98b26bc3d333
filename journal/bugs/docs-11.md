# DOCS-11: After `tidal up` is run again, a login is silently passed over

**State:** fixed

**Found by:** the audit.

**Showed:** A viewer's stop was saved, and audited as `site token`.

**Cause:** Each run has new ports, and a session was used only for the URLs at which it was opened.

**Fix:** A session that was opened through a folder follows that folder's `access.json`. A command
that uses the site token although a login for other gateways exists says so.

**Test:** `Accounts.ALoginOutlastsARestartOfUp`, among the tests with real processes.

**Cost:** `session.json` has one more key.

**Attacked:** After a retirement and a restart, a viewer's stop was refused through a link to the
folder, and with no `--dir` at all. `tidal grow` and `tidal retire` use the site token whoever is
logged in, as they need the folder's keys anyway.
