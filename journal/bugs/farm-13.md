# FARM-13: An old acknowledgement silences a later alarm

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway raised an alarm while cut off, and was switched off. When it returned, two
later occurrences became one acknowledged alarm.

**Cause:** Its raise had never been cleared, as nobody knew of it, and so held the first occurrence
open.

**Fix:** A gateway that clears an alarm also clears it for every gateway that is down or cut off,
whether or not it knows of a raise. Before it raises one, it does the same for the last time at
which it saw that all was well.

**Test:** `Alarms.ARaiseThatArrivesLateJoinsNoTwoOccurrences` and
`Alarms.AnAcknowledgementThatArrivesLateCoversNoOccurrenceAfterAllWasWell`.

**Cost:** A few more events while a gateway is down. An older build reads them rightly.

**Attacked:** It failed if the other gateways had restarted before the later fault, since they then knew of no
time at which all was well. They now clear for the absent one as of when they began to watch:
`AlarmsOfFourGateways.AnOldAcknowledgementCoversNoFaultThatRestartedGatewaysFind`. A fault that did last may
so become two alarms. Three gateways also showed [NEW-29](new-29.md).
