# ORDERS-6: One gateway's full disk keeps the sound one from catching up

**State:** fixed

**Found by:** the audit.

**Showed:** The gateway with the sound disk stayed `catching_up`, and every keyed order was
`key_unchecked`.

**Cause:** A gateway advertised all that it held, but could send only what was in its file or among
its last 1,024 entries.

**Fix:** While its disk is failing, it sends a peer the entries that wait to be written, of any log.

**Test:** `BareLedgers.PassOnWhatAFailedDiskHasNotTaken` and `PassOnWhatAHungDiskHasNotTaken`.

**Cost:** None.

**Attacked:** Three gateways: the writer of a revocation died, and only one with an unreadable disk
had it. The third did not honour the token.
