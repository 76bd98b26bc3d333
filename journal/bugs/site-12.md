# SITE-12: Taking out the first gateway loses all accounts and the audit trail

**State:** fixed

**Found by:** the audit.

**Showed:** The remaining gateway started empty, and said `current`.

**Cause:** Its folder is named by its position in the config.

**Fix:** The folder holds its gateway's address. A gateway that has no folder under its number
renames the one with its address, or else one under a number that the config no longer has.

**Test:** `AGatewaysFolder.*`.

**Cost:** One more file, `address`. A folder that only an older build has used lacks it, and is
taken over only by the second rule.

**Attacked:** Of three gateways the first was taken out, and the last given its number, in one edit.
Both kept their folders, and the token was still listed.

Each start wrote `address` again without a sync, so a power cut could empty it. It is now written only when it
changes: `AGatewaysFolder.KeepsItsAddressUntouchedAtARestart`. That write is not synced, so that a hung disk keeps
no gateway from starting. If a power cut takes it, the folder is as one of an older build until the next start.
