# SITE-14: A reload says that the config is in force, and Modbus stays writable

**State:** fixed

**Found by:** the audit.

**Showed:** After `modbus_writes_as` was removed and the reload had succeeded, a Modbus write
stopped a turbine.

**Cause:** A gateway reads those keys only when it starts, and `tidal host` accepted any change to
them.

**Fix:** A reload is refused, with a message that asks for a restart, if it changes what is read
only at the start: any gateway's address or URL, this gateway's HTTP or Modbus keys, the paths of
the data, token and certificate, or the cap on records.

**Test:** `Host.AReloadIsRefusedIfItChangesWhatOnlyARestartWouldApply`.

**Cost:** After such an edit, that machine takes no new plan or keys until it is restarted.

**Attacked:** A new secret in the token's file, under the same path, is not noticed: the reload
succeeds, and the old token works until the restart that
[security.md](../../docs/security.md#certificates-and-the-site-token) asks for. That was left, since
a refusal would hold up a rotation of keys.
