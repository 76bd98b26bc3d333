# NEW-204: `tidal doctor` fails, with wrong advice, on an active host that has no replica

**State:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** It exited with 2, and said to copy the machine's keyring again.

**Cause:** The doctor tells which machine it is on by the links that its keyring opens, and such a host has none.

**Fix:** If the keyring opens no link, it takes the idle host whose address this machine has.

**Test:** `TheDoctor.ExaminesAHostThatHasNoReplica`.

**Cost:** none

**Attacked:** On a running site of one turbine, six hosts and a spare, the doctor ran on three idle hosts, a busy one and the spare, and exited with 0
on each. An idle host says "ok peers 0 of 0 answer" and "network not measured". All addresses were on one loopback, so its choice among idle hosts by
address was not tried.
