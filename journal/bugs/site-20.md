# SITE-20: A gateway whose disk is read-only exits with 2 and stays down

**State:** fixed

**Found by:** the audit.

**Showed:** The service did not start, so it relayed no stop.

**Cause:** The writer of records forgave only a full disk.

**Fix:** A share that has only gateways starts whatever is wrong with its folder. It counts and
reports its records as lost, and tries again.

**Test:** `Host.AGatewayServesThoughItCanWriteNothing`.

**Cost:** A gateway's folder with the wrong owner now shows as `"disk": "failing"` and in the log,
and not as a refusal to start.

**Attacked:** It served with a file or a dangling link in the place of its folder. But an earlier
record file whose size could not be read ended it with 1. That now counts as empty:
`RecordFiles.AreWrittenBesideAnEarlierOneThatCannotBeExamined`.
