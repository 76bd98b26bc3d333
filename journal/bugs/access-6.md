# ACCESS-6: An engineer who has been demoted, reset or removed gets back in

**State:** fixed

**Found by:** the audit.

**Showed:** Calls that waited for the password hasher succeeded for 4 s after the change that shut
their caller out was `saved`.

**Cause:** The caller was checked only when the call arrived.

**Fix:** Every change to an account or a token checks its caller again as it is made. One that
waited does not raise a role that was lowered meanwhile. The same race existed between gateways,
before the demotion had arrived. So a change to one's own account can only lower its role, and a
password that the holder set gives way to a reset that her gateway had not heard of.

**Test:** `Accounts.ACallThatWaitedDoesNotOutliveItsCallersRights`,
`ACallThatWaitedDoesNotRaiseARoleThatWasLoweredMeanwhile` and
`NobodyUndoesHerDemotionOrResetAtAGatewayThatHasYetToHearOfIt`.

**Cost:** Such calls now get 401, 403, 404 or 409. An entry may have the new key `after_reset`. An
older build ignores it, so until it is upgraded it may pick the other of two passwords that were set
concurrently.

**Attacked:** An engineer who was demoted to viewer made herself an operator at a gateway that had
yet to hear of it, and stayed one. Now the lower role wins, as in [ORDERS-21](orders-21.md):
`Accounts.NobodySoftensHerDemotionAtAGatewayThatHasYetToHearOfIt`.
