# ORDERS-17: A gateway says `current` and `in_touch` while it receives nothing

**State:** fixed

**Found by:** the audit.

**Showed:** With one direction cut, a gateway said both while it lacked 20 saved orders.

**Cause:** Entries are only pushed, and the gateway ignored that every reply showed entries which it
lacked.

**Fix:** It says `catching_up` once it has fallen short of a connected peer's replies for a second.

**Test:** `TwoGateways.DoNotSayCurrentWhileTheOthersEntriesCannotReachThem`.

**Cost:** The trail and backups are 503 at that gateway for as long as the cut lasts.

**Attacked:** Three gateways, two of them apart and one of those writing 50 times a second, at 12
phases of the rounds. The other kept up through the third, and said `current`.
