# NEW-170: `tidal upgrade` restarted the last gateway that let operators in, and exited with 0

**State:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** The link between the two gateways was down. Each was restarted, could not catch up, and answered 503 to all but the site
token. The command called both "serving".

**Cause:** It asked only for the hosts, with the site token, which needs no ledger. So did the playbook.

**Fix:** Both restart a gateway only while another is `current` and in touch with it, and go on only once it is `current` again. A
gateway that does not answer may always be restarted.

**Test:** `AnUpgradeOfGateways.RestartsNoneWhileTheyAreOutOfTouch`, `.StopsAtOneThatDoesNotCatchUpAndBeginsWithItNextTime` (the
playbook's steps were tried by hand, and only the rehearsal reaches them), and
`tests/bugs/site/repro/upgrade_restarts_the_only_gateway_that_lets_operators_in.py`.

**Cost:** An upgrade stops while gateways are cut apart, and waits for each to read its ledgers.
