# QUAY-4: A gateway that has the last copy of a saved lock may give up its disk

**State:** open, tried

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** A turbine was locked, and its plant and hosts came back on disks from before that. Both gateways objected, and held it. Their disks were then replaced in turn by the three steps of docs/security.md: each was `current` and `in_touch`, and exited with 0. The turbine stayed held. Its status still said that gateways 0 and 1 had witnessed more, and that a confirmation "takes the witnessed locks, stop and lower limits again". `tidal confirm-locks --all` exited with 0, the turbine generated, and `tidal locks` said that no turbine was locked. Nobody had unlocked it. That breaks B12 and P17, and the steps that are meant to lose nothing took the copy that P8 assumes. It showed in three runs of three. With the same restarts and the disks kept, the lock came back.

It takes old disks at a unit and its turbine, and a replacement of every witnessing gateway's disk before the confirmation. The only warning was that `tidal locks` could not tell whether there were other locks.

**Cause:** The witness's entries are not handed over. `Api::departure` in src/gateway/server/api.cpp and `LedgerRoutes::get_gateways` in src/gateway/store/routes.cpp look only at the ledgers and the energy records, and not at whether the witness objects to a unit. The unit keeps the objection, but a gateway on an empty disk confirms it with nothing to take again, and does not say so. The lock's text, which the ledger did hand over, is not used.

**Fix:** In part. A gateway that objects to any turbine exits with 1, and says that its disk must be kept until the locks are confirmed. By the third step its disk may then not be given up.

What remains: if the objecting gateways' disks are lost anyhow, the lock is gone, but the status still says that a confirmation takes it again, and that exits with 0. To try: have a gateway that has forgotten its objection say so, and confirm only if it is left out by name.

**Test:** `tests/open_bugs/stored/a_confirmation_hides_that_its_witnesses_are_gone.py` shows the remainder. The fixed part has `AnOrderJustBeforeAPowerCut.ThatOldDisksLackLetsNoWitnessGiveUpItsDisk`.

**Cost:** Any orderly stop of an objecting gateway beside another shows as failed, until the confirmation.
