# A new or doubtful password ends all that the old one gave

**Problem.** Whoever had learnt a password could make a token, which outlived the password's reset ([LISTED-25](bugs/listed-25.md)). And a restore that
could not tell which of two passwords was the later only warned, and left the earlier one working ([MENDED-13](bugs/mended-13.md)).

| Option | Result |
|---|---|
| Revoke the account's tokens at the change | passed LISTED-25's case, but misses a token that a parted gateway makes meanwhile |
| A flag on the reset, to end the tokens too | whoever forgets it leaves the thief in |
| A token carries the digest of its maker's password, as a session does | chosen: the order in which entries arrive does not matter |

A token from before format 14 has no digest. It outlives the resets of its own time, as its owner was promised, and ends at the first later one.
Entries say which is which by `replaces_password`.

**Tokens that a restore hands over.** An account that was made again gets its old tokens back ([TOOLS-3](bugs/tools-3.md)). We first meant the restore to leave out those
that a password had ended. But the reset may be in another backup, which is restored later. So such a token goes on naming its earlier account, and
the gateways end it at a new password, or the removal, of either.

**Doubtful passwords.** The restore replaces each with an empty hash, which matches nothing, and exits with 1 until somebody has set one. Voiding every password that
the old rule doubted would never have ended while the gateways' clocks were slow, as each reset is then dated before the backup too. But only 3bddfc9d restores without a record,
and it cannot read format 14. So a password that this format wrote is never in doubt.

**Cost.** A program whose token belongs to a person stops at that person's next change of password. It should have an account of its own.

## Tests

`ShuttingOut.EndsEveryEarlierSecretThroughCutsAndRestores` tries each way of shutting out, with a thief at a parted gateway, and then restores backups from either side in either order.
`ABackup.DoubtsAnEarlierPasswordThatARestoreWithoutARecordMayHaveBrought` went with the warning. `APassword.ThatARestoreWithoutARecordMayHaveBroughtIsVoidUntilItIsReset` replaces it and MENDED-13's case.
That case demanded that the later password works, which no rule can know to be right ([DURABLE-6](bugs/durable-6.md)). The test demands that the earlier one does not.
