# Energy records are matched by run and cycle

## The problem

Gateways asked each other for energy by date, ordered readings by a mixture of dates and cycles, and guessed from the meter whether a
turbine had come back on an old disk. Each bug had added a condition: `heeding`, `idle_at`, `is_of_earlier_history`, `begins_again_in`,
`is_borne_out`, and five functions that merged two rows. Six bugs were still open. [DOCK-6](bugs/dock-6.md) showed 2.9 kWh for 2.2.
[LOGBOOK-4](bugs/logbook-4.md) called 50 kWh fully metered where 180 were made: an old disk's meter restarted at 70 and reached 250, after a last
reading of 200. [DOCK-5](bugs/dock-5.md) left 0.01 kWh of a period's 2.2.

The new design came with a random test against a model of the truth, and we ran its checks of the totals on release 2826b930 too. That release passed with right
clocks and meters. It failed 11 of 12 seeds with old meters, 11 of 12 with wrong clocks, and 11 of 12 with both.

## The options

| Option | Result |
|---|---|
| Count nothing where a meter's start is unknown | Passed DOCK-6 and LOGBOOK-4, but lost real energy in four existing tests |
| Extend a sweep past the asker's present | DOCK-5 still showed |
| Copy `energy.db` as a file to an empty gateway | Passed DOCK-5 twice, by hand. It needs a second protocol, loses what the empty gateway has read meanwhile, and does nothing for an old disk |
| Add the run to the stored spans and gaps | Not built. Rows, spans and gaps would still be three records of one fact, merged by date |
| **Keep only spans, and derive the rest** | Chosen |

A span is observed time, identified by turbine, run and cycles, with its energy, times and losses. A log holds each cycle once. The totals by period are
the sums of the spans, and gaps are a pure function of what the spans cover. Old days are folded into one span each, so they keep their identity and
need no protocol of their own. Logs are copied by change number. An empty gateway's copy is then the ordinary sweep from the beginning, and a backup is the same
pages in a file.

Where two gateways observed the same cycles, the one that had watched for longer counts. That one rule replaced the fixes of LOGBOOK-2 and WARDEN-4.
But it took back time that a report had shown, so it now applies only to a way back to power whose stop one gateway missed ([WRACK-4](bugs/wrack-4.md)).

## Wrong guesses

The committed test has 12 seeds for each of four mixtures of faults. We ran it with 600 to 1,000, and it refuted three ideas.

- **That dates order runs well enough.** A rise of the meter between two runs is counted from the highest earlier reading. A wrong clock ranked a run too late, and
  its energy was then counted again as a rise. We added that a run with earlier cycles counts as earlier. That left 5 seeds of 600, in which the cycles had gone back too.
  Now a gateway notes that the run which it is reading follows all that it knows, and only that proves an order. None of 1,000 seeds counts anything twice.
- **That a whole run can be re-dated from its neighbours.** Cycles that went back, and then leapt by an hour at each restart, looked like a wrong clock. With right clocks,
  2 seeds of 600 lost energy. Only dates of the same run now correct each other.
- **That a rise lies within its gap.** If the first run that a log knows came from an old disk, a newer disk's meter shows energy from before that log began.
  It is real and counted once, but its date is wrong. No record can tell that from energy made in the gap, which is marked as unmetered. The test's bound was widened to all that was ever made.

## What it costs

- A gap across a restart is always unmetered. Even an unchanged meter does not prove that nothing was made, since an image of the disk may have been put back.
- After a meter has gone back, a rise between runs counts only above its earlier peak. A lower one may be an old disk's, and is left as unknown. To count it, the
  turbine would have to say which run saved its meter.
- Rows from before format 14 are frozen with their gaps, and matched by date. The fuller row counts. A gateway takes no row that a wrong clock may have misplaced.
- With 400 turbines, in memory-backed files on a busy 32-core machine, three runs each: a second's readings take 11.6 to 15.6 ms of CPU to write, against 5.8 to 7.1 before.
  A day's rows take 60 to 110 ms to read, against 61 to 79. Three days take 30 MB, and 4.0 to 5.8 s to copy to an empty log.

## Tests that changed

All tests of the log now give their readings a run, and a restart begins a new one. They exchange all records, where they named a date to copy up to.

| Before | Now |
|---|---|
| `AMeterFromAnOldDiskIsNotTakenForOneThatWasReset`, `AnOldMeterThatOneGatewayKnewForOneCountsAtNoOther` and the disabled test of format 12, for `idle_at` and `heeding` | `AMeterThatWentBackCountsFromItsStartThoughNoGatewaySawThat` and `AnOldMeterThatHasStoodSinceCountsAtNoGateway`. Without its start, a meter that went back counts nothing |
| Two tests of a jump at a restart of the site | `AJumpIsNotBelievedThoughCyclesLeaptWhenTheSiteRestarted`, with both cases |
| `EnergyOfARestartedGateway`, beside a gateway that answers sweeps and one that does not | The same tests in `EnergyReport`. Where the second kind left a gap unfilled, the gateways are cut apart instead |
| Three tests of leaving beside a gateway that does not sweep | `FailsIfTheOtherCannotKeepItsEnergyRecords` |
| `KeepsItsDiskIfTheOthersClockIsBehind`, QUAY-6's disabled test and DOCK-5's script | `ReportWhatATwinSiteDoesThatKeptThem`, which demands that the disk may go and that nothing is lost |
| DOCK-6's script | The random test, and `InABackupIsRestoredOnceAndCountsNoOldMeterAgain` |
| The two tests of WARDEN-4 had both gateways start together | The one that does not know the cause starts 30 s later, as in the bug |
| `DetailGoesOnceThereAreEnoughNewerDays` demanded no rows | It demands nothing in them but gaps, which are no longer stored |
| `APeriodThatAStepOfTheClockHasLengthenedReachesANewDisk` | The same for a row from before format 14, which now brings its energy with it |
| LISTED-16's disabled test of a lone gateway asked for the report before the last 100 ms had been read | It waits for that reading, and keeps its bound |
| `AgreesWithTheMetersAcrossAGatewaysCrash` and `OutlivesDisksThatAreReplacedInTurnAsSoonAsEachIsCurrent` compared the meters with a reading of up to 100 ms before, so they passed only if a start took certain times | They wait for the next reading, and keep their bounds |
| `LetsOldEnergyReachANewDisk` | `OldEnergy.KeepsItsTotalsAndReachesANewDisk`, for formats 10 to 13 |
