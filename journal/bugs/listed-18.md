# LISTED-18: Four small wrong answers about spares, the webhook, unlocks and drains

**State:** fixed

**Found by:** a review of the project's own record ([NEW-333](new-333.md), [NEW-164](new-164.md), [NEW-290](new-290.md), [SITE-8](site-8.md)). It has been reproduced, as far as its test goes.

**Showed:** A spare shows `up` with a dead disk, or without the law (S4). A late change of the webhook undoes a newer one (A8). With the gateways apart, an unlock removed a renewed lock (L3). Two owners of drains can pass for one (G4).

**Cause:** A spare reports only that it runs. A webhook's change and an unlock do not name what they replace. An owner is hashed to 16 bits.

**Fix:** An idle spare writes and syncs a block every 5 s, and its heartbeat says whether that worked, and which laws it has. An unfit one is `degraded`, and raises `spare_lost`. From format 13 on, an owner has 48 bits, of which 28 tell two places of one account apart.

If a lock's reason is missing or may be outdated, the console's unlock names the stops that were known when its dialog opened (console/test/locks.test.ts).

The webhook shows a `revision`. The command line and the console name it in each change, as `if_revision`, and the gateway refuses one that would replace other settings.

**Test:** `TheWebhook.IsNotChangedByACallThatWasHeldUpUntilAfterALaterChange`, `test_a_change_of_the_webhook_names_the_settings_that_it_replaces` in `tests/cli/command_line_test.py`, the trial `an_idle_spare_that_cannot_save_is_not_shown_as_up`, and `ADrainOfAnUnusedHost.IsNotEndedByAnOwnerWhoSharesSixteenBits`.

**Cost:** `tidal webhook off` first reads the webhook, which the last gateway of three refuses until it is trusted.
