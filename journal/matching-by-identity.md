# Alarms, audit entries and stops are matched by identity

Three parts of the gateway decided which record belonged to which by comparing cycles. Cycles leap after a blackout, differ between units, and
begin again after a total loss. Each had been patched once, and each patch left an open remainder: [STORED-5](bugs/stored-5.md),
[TALLY-3](bugs/tally-3.md) and [MOOR-2](bugs/moor-2.md). Two new reports, [PRESS-3](bugs/press-3.md) and [PRESS-4](bugs/press-4.md), and the console's
[PANEL-1](bugs/panel-1.md), came from the same code. The rule is now that a record names what it is about, and a date is only a label.

## Alarms

A raise is known by the stamp of its ledger entry. A clear, an acknowledgement, a shelving and a later gateway's raise all name it.

Identity cannot say whether two raises that know nothing of each other are one fault. That is the usual case for a safe stop, which every
gateway notices at once. Three answers were weighed, and only the last was built.

| Option | Why not |
|---|---|
| Never join them | Each stop would be listed once for each gateway |
| Join them when each gateway has named the other's raise | Every stop would be two alarms for a moment, and stay so if a gateway died in it |
| Join them if both the cycle and the ledger's clock put them within a moment, or if a gateway watched the fault from one to the other | Chosen |

The ledger's clock is used, and not the wall clock, since connected gateways agree on it whatever their wall clocks say. When the test fails,
a fault is listed twice. Nothing is acknowledged, cleared or hidden by mistake.

Events of formats 2 to 13 name nothing. They are still read in the order of their cycles, each stored era apart, and new events can name their
raises. So no ledger is converted. A restore no longer rewrites a backup's entries.

## The audit trail

An entry has the generation and the revision that it became at each turbine. The plan was to store the start cycle. But a stop can overtake an
order that starts later, and two orders can share a start, whereas revisions are the unit's own order. An export order's entry has its ordinal's tick.

The search used to end at the first entry that seemed too old, which is what a missing cycle, a retry or a unit's lead could fake. It now ends early
only when it has found an author. To say that there is none, it reads the whole trail. An entry whose outcome is unknown has no revision, so it counts as
the author unless a saved order for another value follows it by 15 s.

The two lists add about 15 bytes for each turbine. A farm-wide order at 1,000 turbines took 54 KB, so that is reckoned to add 28%.

What remains unknown: if gateways' clocks put an old order for the same value more than 15 s after the order that replaced it, a lost entry for that value
goes unreported. Finding that would mean reading the whole trail at every start.

## The dates of stops

History has one row for each generation of each unit: the last cycle heard, and its time. It dates cycles from less than a leap before that generation
began to less than a leap after the row. A row for each change of drift, as the array's anchors have, would be thousands an hour at 1,000 turbines, and a
stop is nearly always dated by the present one. A stop also stores which row dated it, so that it moves with that row when a wall clock is corrected.

## Tests that went or changed

| Was | Is |
|---|---|
| `AlarmTable.AShelvedStopCoversOnlyLaterStopsOfItsCause`, which held the behaviour that PANEL-1 reports | `AlarmTable.AShelvedStopCoversNoLaterStopWhateverItsCause` |
| `AlarmTable.KeepsAShelvingForEachCauseOfATurbinesStops` | `AlarmTable.KeepsAShelvingForEachOfATurbinesStops` and `StoredAlarms.KeepTheirLastShelvingsUntilThoseEnd` |
| `AlarmTable.GivesAlarmsOfTwoErasIdsOfTheirOwn` | `AlarmTable.GivesAlarmsFromBothSidesOfATotalLossIdsOfTheirOwn` and `StoredAlarms.OfTwoErasKeepIdsOfTheirOwn` |
| The other tests of the table, the rules and the restore wrote events that named nothing | They write named events, and assert the same |
| `ARestoreOfAlarms.ThatBrokeOffIsFinishedInTheSameEra` | `ARestoreOfAlarms.ThatBrokeOffIsFinishedByTheNext` |
| `Alarms.AnAcknowledgementThatArrivesLateCoversNoOccurrenceAfterAllWasWell` expected the late alarm to be over as it arrived | The present alarm must be unacknowledged at once, and the late one over after one review, 100 ms later |
| The disabled cases of STORED-5, TALLY-3 and MOOR-2 | Enabled. That of MOOR-2 now demands the right date, where it allowed null |
| The history's tests gave stops without their unit's count | They give it, as the gateway does |
| The trail's tests answered every order with revision 5 | They answer with the unit's revision |
| The planted bug `restored-alarm-stays-open` was caught by a test with running gateways, which now end such an alarm by themselves | `ARestoreOfAlarms.HidesNoLaterAlarmByAShelvingThatHasRunOut` catches it. The first test is unchanged |
