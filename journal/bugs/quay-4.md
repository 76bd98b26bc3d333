# QUAY-4: A gateway that has the last copy of a saved lock may give up its disk

**State:** fixed

**Found by:** an independent test of backups, upgrades and stored data.

**Showed:** A turbine was locked, and its plant and hosts came back on disks from before that. Both gateways objected, and held it. Their disks were then replaced in turn by the steps of docs/security.md. `tidal confirm-locks --all` exited with 0, and the turbine generated, though nobody had unlocked it. That breaks B12 and P17. It showed in three runs of three.

**Cause:** The witness's entries were handed to no other gateway. A gateway on an empty disk confirmed its predecessor's objection with nothing to take again.

**Fix:** An empty gateway starts as a copy of the others. One that has forgotten its objection even so confirms only if it is left out by name. See [the design](../witness-handover.md).

**Test:** `ReplacedAtRandom.StillHoldOldDisksAndGiveThemBackEveryOrder`, `ReplacedGatewayDisks.ThatAreAllLostInAHoldConfirmOnlyIfTheyAreLeftOutByName`, and the trial `gateways_whose_disks_are_replaced_in_turn_keep_what_they_witnessed`.

**Cost:** A gateway on a new disk vouches for no cold start until the other gateways have answered it, have vouched, or are left out.
