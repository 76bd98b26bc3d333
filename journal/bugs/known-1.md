# KNOWN-1, PROMISES-4: A keyed repeat of an order to run undoes a saved stop

**State:** fixed

**Found by:** the audit.

**Showed:** An order to run reached one gateway, a stop was saved through the other, and the repeat
under the same key was saved too. It needed no fault.

**Cause:** A key has no date. Gateways dated it by the first attempt that any of them read, and told
each other in arrival notes. An attempt that was unread or lost left no note.

**Fix:** No attempt under a key is dated by its arrival. It lifts only the stops in its own
`known_stops`, or relies on `if_revision`. The arrival notes are gone, and so is the simulated
operators' redating of such orders. The campaign draws keyed stops.

**Test:** `OrdersToRun.UnderAKeyNameOnlyTheStopThatTheirBodyDoes`,
`IdempotencyKeys.AnOrderToRunThatNamesNoStopIsToldWhatToSend`,
`Stops.AreNotUndoneByAKeyWhoseFirstAttemptIsLostAfterItsSecondWasAnswered`.

**Cost:** Interface. A keyed order to run that names no stop is refused at a turbine that was ever
stopped, and a keyed restart that names none is a 400. Both say what to send.

**Attacked:** With stale `known_stops` under a key, an id without any, and a Modbus start that was held in a paused gateway. None lifted the stop.
