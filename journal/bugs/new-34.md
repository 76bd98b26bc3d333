# NEW-34: One gateway's late restoration of a lock undoes its holder's saved unlock

**State:** fixed

**Found by:** the promise check.

**Showed:** In the promise check at 400 turbines, seed 20130. After a cold start both gateways restored a
lock. The holder unlocked as soon as the first had, and was told `saved` and `confirmed`. The second
request arrived 0.2 s later, and the lock was back for good.

**Cause:** `LockRestorer::restore` submits an ordinary lock, which holds under no condition and is sent
again until it expires.

**Fix:** A restoration names the revision and generation that its gateway saw. From format 11 the unit
refuses it if any lock, unlock, stop or start has come since. The gateway then looks again. While
the turbine is ordered to stop, it first lets a second pass after any change of its locks, so that the
other gateway's record of an unlock can arrive. If that record cannot come: [NEW-41](new-41.md).

**Test:** `RequestConditions.ALateRestorationOfALockUndoesNoUnlock`,
`MaintenanceLocks.AreRestoredOnlyOnConditionThatTheUnitIsStillAsItWasSeen`,
`AreNotRestoredAgainBeforeTheRecordOfTheirUnlockCanHaveArrived`.

**Cost:** Format 11; a unit in format 10 behaves as before. Any unlock now conflicts with a conditional
order to run. A stopped turbine's lost lock waits until its locks have been left alone for a second.

**Attacked:** With real processes, a lock was removed as soon as it had been restored, six times, and stayed removed. Stops or
orders to run at up to 50 a second through the other gateway did not keep the conditional restoration from getting through.
