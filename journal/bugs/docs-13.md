# DOCS-13: `tidal up` deletes a site's access file

**State:** fixed

**Found by:** the audit.

**Showed:** `tidal up --dir site` removed the `access.json` that `tidal init` had written.

**Cause:** It took any folder for its own.

**Fix:** It refuses a folder that has `machines/`, before it changes anything.

**Test:** `cli.Files`, `test_up_refuses_the_folder_of_a_site`.

**Cost:** None.

**Attacked:** The folder was also refused through a link, and as `site/machines/..`.
