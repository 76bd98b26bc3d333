# CORE-13, SIM-7: After a move that some disks forgot, a blocked unit shows no block and cannot be forced

**State:** fixed

**Found by:** the audit.

**Showed:** A replica moved to a spare, and then the other two hosts and the plant lost the move.
The unit went back to its planned hosts, while the gateways listened to the spare. No block was
shown, or forcing did nothing, until the gateways were restarted.

**Cause:** A gateway keeps the newest assignment for ever, and told nobody of it. Only the proposer
of a cold start knew that it was blocked.

**Fix:** A gateway's frames carry the assignment of the unit that they go to. A unit that is not
deciding adopts it, and so finds the spare's disk and its setpoints. One that is deciding outdates
it ([CORE-14](core-14.md)). Every replica now reports a cold start that gets nowhere
([CORE-5](core-5.md)).

**Test:** `AMove.ThatOnlyTheGatewaysRememberIsTaughtToTheUnitAgain`.

**Cost:** None: the header already had the field.

**Attacked:** Random runs with spares, hand-backs, forced cold starts, old disks and gateways that
were cut off or restarted. Every unit came back.
