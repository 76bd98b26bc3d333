# NEW-153: The OPC UA bridge deletes its packages when a file's date changes

**State:** fixed

**Found by:** tracing why the promise check's OPC UA client sometimes ended at set-up.

**Showed:** In a fresh copy of the source tree, the client died for lack of a module in trial M4, and never in a later run.

**Cause:** `tidal opcua` ran `npm ci` whenever `package-lock.json` was newer than the installed packages, as it is after a copy. npm first
deletes them all, from under any bridge or client that uses them. Two bridges that started together both did so.

**Fix:** It compares the versions that are wanted with those that are installed, and one bridge installs at a time. The trials now show
the client's last words.

**Test:** `cli.BridgePackages`.

**Cost:** none. The Debian package installs nothing, and never had the bug.

**Attacked:** In a copy of the bridge's folder with a newer package-lock.json, two real bridges started together, installed nothing, and served. The
packages were then removed and an installation was killed after 3 s. Of two bridges that then started together, one installed them, and both served.
