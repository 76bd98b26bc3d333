# Who has locked a turbine, and why

A lock must record who and why, and outlive every gateway. But a unit's whole state travels in one
datagram, and six locks with a name and a reason of 200 bytes would need about 1,400 bytes. So the
unit holds 4 bytes for each lock, a hash of its holder's name, and the gateways' ledger holds the text.

**Why a hash, and not a random id.** With a random id, a lost ledger leaves a lock that nobody owns.
With a hash, any gateway can tell whose it is from the accounts, and a repeated request adds no second
lock. The price is that all who use the site token share one lock, and that two names may collide: with
200 accounts, about one site in 200,000 has such a pair. The later account of a pair now
[holds under another name](bugs/orders-22.md).

**The entry comes first.** If it were written after the unit's answer, a gateway that died in between
would leave a lock with no reason. So the lock waits for the ledger, normally for one sync of two disks
and at most for a second. It then goes ahead whatever the ledger says.

**An unlock names the entries that it ends.** Last writer wins, as for accounts, looked enough. But an
unlock's entry is written after its answer, so it can be stamped later than a new lock that came through
the other gateway meanwhile. That lock would lose its reason, and be left out of a forced cold start.

**Only the unit refuses a start.** A gateway could refuse at once from its reports, and save the 45
cycles until the request expires. But its reports may be 10 cycles old, and a client that has also asked
the other gateway would have to call such a refusal `unknown`. A slow "locked by olga" is the better
answer. The exception is a restart with no safe stop to name, which is never sent.

**A bulk order that skips locked turbines succeeds.** A large farm nearly always has a turbine under
maintenance, so `tidal restart --all` would otherwise nearly always fail, and its status would come to be
ignored. The audit trail calls it `partial`, and names them.
