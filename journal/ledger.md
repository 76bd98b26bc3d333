# Accounts and an audit trail on two gateways

**The problem.** Accounts, revocations and the audit trail must be seen through every gateway and survive the loss of
one. A site usually has two gateways, so there is no majority, and either must work alone. And every setpoint must be
entered in the audit trail first, on a disk that in a drill 1,200 controllers also sync to.

**No vote.** Each run of a gateway appends to a log of its own, and gateways send each other the entries that they lack
(anti-entropy). The state does not depend on the order in which entries are applied, and nothing undoes a revocation. We
did not build the alternatives: consensus needs a third gateway, and a primary makes one of them special. The price is
that a running gateway that is cut off honours a token until it hears of the revocation. The answer to that revocation
says `one_copy`.

A gateway that starts cannot tell an old disk from a good one, so with no other to ask it honours only the site token.
That makes an isolated gateway a nuisance after a power cut: it takes one audited command to trust its disk. The other
choice was a revoked token that works again without anyone knowing.

**Two ledgers.** The trail is a ledger of its own, so that a gateway with an empty disk can let people in after copying
a few accounts, and not after copying years of setpoints.

**What an order waits for.** For another gateway to hold its entry in memory, or for our disk, or 5 ms. The disks get
whatever has gathered, at most every 20 ms. We measured that against the same build with the trail's two writes taken
off an order's path: `tidal drill scenarios/NAME.toml --duration 8`, 400 turbines, alternately, on the development VM,
which stalled in several runs and has one disk for everything.

| | Acknowledgement p99, ms: with | without | Cores of both gateways: with | without |
|---|---|---|---|---|
| steady state, 200 setpoints/s | 54, 25 | 30, 26 | 0.69, 0.64 | 0.48, 0.45 |
| dispatch, also the entire array at 2 Hz | 177, 248 | 142, 163 | 0.82, 0.87 | 0.57, 0.53 |

The first steady-state pair and the second dispatch run with the trail each missed about 1% of cycles. The steady-state
pair that met no stall shows no cost in time. Under dispatch that disk is the limit either way, and the trail may well
add to it; two pairs cannot say by how much. It does cost about a millisecond of CPU for each setpoint, which is more
than we had guessed.

Those runs came before the [acknowledgement](acknowledgement.md) was fixed. Since then the same drill gives 22 to 27 ms
with the trail. A change of the entire array turned out to be two rows of 22 KB together, with no sync of their own. The
waste was elsewhere: to learn the present cycle, each entry summed up all 400 turbines. Without that the gateways took
0.71 cores in one run, against 0.76 and 0.75 before and after it. Each still writes 2.3 MB/s for less than 0.1 MB/s of
entries, since every commit rewrites pages of the table and of three indexes. With fewer commits, a crash could lose
more entries.

**`current` promised too little.** An audit from outside emptied one gateway, waited until it said `current`, emptied
the other, and lost 877 saved orders from the trail: that flag covered only accounts, and only memory. It also flipped
bits in `audit.db`. One in a row went unseen until the other copy was gone, and one in an index hid entries for good. So
logging in still waits only for the accounts, but `current` and the trail now wait until every ledger has caught up onto
a file that has been read and checked in full. That check has a thread and a connection of its own, so writes go on. It
took 1.9 s for a million rows (273 MB, cached), so a full trail should keep its gateway from showing it for a minute or
more after a start. Alarms wait for the accounts, whose ledger they share: half replayed, it had shown an alarm as
active that was long over. We first refused them on an isolated gateway too, which an older test rightly rejected. A
damaged file is still discarded entirely. Nothing is salvaged from it, so two files that are damaged on the same day
need a backup.

**A wall clock that is wrong from the start** made a gateway delete its tokens, and it never asked for them again.
Keeping tokens for ever would let a clock that is far behind revive every expired one. So nothing is deleted from the
accounts in a gateway's first week, nor a key in its first hour. Since [ORDERS-20](bugs/orders-20.md) those spans also
run from when the gateway stored each entry.

**What the tests found.**
- A revocation was called saved while its audit entry was still only in the other gateway's memory. A test that killed
  both and wiped one lost the entry. The answer now waits for both ledgers.
- With its log on the full disk too, a gateway crashed while reporting that the disk was full: `fmt::print` throws.
- A search did not see entries that were waiting behind a write in progress.
- `tidal account trust` could come before the disk had been read, and then trusted nothing.
- To choose whom to drop when connections run out, we first counted an anonymous connection as sixteen. A flood of idle
  connections then cost 5 of 400 watchers their streams. Anonymous connections are now dropped first, down to the last
  sixteen.

**A flood of hostile clients**, once, for 6 s at one gateway of two turbines: 3,000 connections that never finished a
request, 2,546 password guesses (35 were hashed) and 400 streams that nobody read. No stream was dropped, and an
operator's 269 setpoints were all saved, in 20 ms at the median and 49 ms at worst.

## Real power cuts

A process that is killed leaves its writes with the kernel, so only a power cut tests a sync. On a VM whose disk drops
what was not synced, `bench/machines/power_cut.py` made and revoked tokens and set limits as fast as one client can,
through five cuts of an entire six-turbine site. After each, both gateways honoured exactly the tokens that they should
(862 by the end), and had the last saved revision.

## A token asked for twice

A client that has no answer asks the next gateway, and each made a token with a secret of its own. Nobody held the
first. The orders' idempotency keys would not do: they keep the answer in a ledger, and this answer is a secret. Not
asking again would still leave a token that nobody holds. So the request may carry a random `nonce`, and the secret is
the hash of the caller's own secret and the body. Any gateway then makes the same token, even if it is cut off.
