# NEW-196: A gateway that has not read its disk says that the logbook is empty and the webhook off

**State:** fixed

**Found by:** the promise check.

**Showed:** Both gateways restarted on disks whose syncs took 2 s. From 5 s on, until the file was open, the site token got those
answers with a 200.

**Cause:** A gateway stops waiting for a disk that has hung for 5 s. With nothing to get from the others either, it no longer
counted as catching up.

**Fix:** The logbook and the webhook answer 503 until the file has been read, or an engineer has trusted the gateway.

**Test:** `TheLogbook.AndTheWebhookAreNotGivenAsEmptyByAGatewayThatCannotReadItsDisk`, and its script in `tests/bugs/cases.tsv`.

**Cost:** A gateway whose disk cannot be read gives neither to the site token, even if another has sent it all their entries.
