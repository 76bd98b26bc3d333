# FARM-17: A wall clock that is ahead for two seconds erases 31 days of ten-minute periods

**State:** fixed

**Found by:** the audit.

**Showed:** After a step of 40 days and back, today's report had 21.8 kWh of 36.9.

**Cause:** Periods were deleted by the wall clock alone.

**Fix:** The newest 33 days that have any data are always kept. Readings are dated by the steady clock until a
step of the wall clock has lasted for a minute.

**Test:** `EnergyOnDisk.AWallClockThatIsFarAheadErasesNothing`,
`EnergyReport.AWallClockThatIsWrongForAMomentMovesNoEnergy`.

**Cost:** A corrected clock takes effect a minute later.

**Attacked:** A clock that is days or decades off when the gateway starts lost the energy of its downtime:
[NEW-31](new-31.md).
