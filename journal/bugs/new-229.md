# NEW-229: `confirm-locks` at a gateway that is still reading its disk lets a locked turbine generate

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** After a power cut onto older host and plant disks, both gateways started on slow disks. An engineer's confirmation and a start were taken, and the
turbine generated for 4 s, until its lock was restored.

**Cause:** The order went by the gateway's ledger as it was, read or not.

**Fix:** It has no effect while the gateway is catching up, or has never read its file. In format 10, a force that confirms the locks then gets a 503.

**Test:** `UnreadLocks.*`.

**Cost:** A lone gateway whose disk cannot be read must be trusted first. On a hung disk that fails: [NEW-230](new-230.md).

**Attacked:** On real processes at 28b0cccb the fix's script passed. Confirmation still worked with the peer dead, paused, cut off, or on a hung or
unreadable disk, with one or two of three gateways away, at a running gateway with a full or hung disk, after a start on an empty or slow disk, and
after trust on an unreadable one; wherever the lock was on a readable disk, the locked turbine refused a start. One regression, NEW-230: a gateway
that starts on a hung disk can be neither trusted nor made to confirm, and the CLI does not go on to a healthy one; the parent commit confirms in both
cases. I did not run growth, export limits or the format 10 force.
