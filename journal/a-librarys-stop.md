# A library's stop is a stop, and its records are true

## The problem

Tidal treated a DISCON library as a pure regulator, and erased it whenever the turbine was not generating. Real controllers also supervise.
ROSCO with `SD_Mode` feathered its rotor, Tidal saw a slow rotor, erased ROSCO and started again ([SHORE-1](bugs/shore-1.md)). The same erasing
happened under load after 36 hours ([LISTED-17](bugs/listed-17.md)). We had also filled in only the records that ROSCO reads ([SHORE-4](bugs/shore-4.md)).

## What the sources say

We read `Fill_avrSWAP` and `Retrieve_avrSWAP` in OpenFAST's BladedInterface.f90, and every use of `avrSWAP` in ROSCO's controller.

- ROSCO's shutdown sets no record. It sets 35 and 36 once, at start-up. With RM1's settings it then adds 1.25° of pitch and takes 390 Nm of torque in each second, so feathering takes over a minute.
- OpenFAST starts record 35 at 1, and hands back what the library left in 35 and 36. Tidal had left 35 at 0, which says that the generator is disconnected.
- Record 14 is the power at the rotor's shaft. Ours left out the gearbox's loss, and so was 8% low.
- OpenFAST leaves record 34 at zero for two blades. ROSCO adds all three and divides by the number of blades, so ours made the mean half as large again. It did no harm in ROSCO 2.10, which reads those records only at start-up, when they are zero.
- Records 55 and 56 hand pitch or torque to Bladed's own controller, which OpenFAST reports as an error. We still ignore them.

## Finding a shutdown

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Latch when the rotor comes to rest under the library's pitch | A ride-through, a stop or a cut-out in that minute erases the latch first. A cut-out is likely then, since one gust causes both. |
| Never erase a library | Its time runs out, so it must be erased some day, and that moment has the same race. |
| Go on calling it with real readings during Tidal's stop | ROSCO's `SD_EnablePitch` takes Tidal's feathering for a reason to shut down. |
| Before erasing it, show it a slow rotor and see which way it pitches | Chosen. |

The readings are those of its start-up, which it has already accepted. The pitch that it is shown follows its own demand. Our first thought was a fixed pitch, but a controller that limits its
rate against the measured pitch would then never get anywhere, and would pass for willing. The limits are 30°, and a quarter of a degree in five seconds.

The test shuts a library down at three rates, and interrupts that at three moments in five ways. All 45 runs end latched. So do five with ROSCO itself, while ROSCO with its shutdown far off runs again after each.

What is left:

- A library that only takes away torque, or parks below 30°, cannot be told from one that curtails.
- A record that comes after five seconds with no move of pitch or torque is lost if the turbine stops meanwhile.

## Records during a stop

At first the check read only the pitch, and so lost a brake, contactor or safety record that came during Tidal's own stop ([SHORE-10](bugs/shore-10.md)). Reading them is not enough, since a ramp of the torque
before the record may outlast the five seconds. So the check also goes on while the torque falls. The test has three records, ramps of 2, 20 and 120 s, and the five interruptions. Before the fix, 24 of its 45 runs failed.

A regulator's torque falls too when it is shown a slow rotor. In closed loop at 500, 250 and 50 kW, the example library now passes after 10 s, and ROSCO after 5 or 10 s. The rotor is at rest after 7 to 8 s.

## A restart during a shutdown

A new run of the unit's log erased the library unchecked ([SHORE-11](bugs/shore-11.md)). These were reasoned, and the last was built.

| Option | Why not |
|---|---|
| Latch whenever a running library's state is lost | No healthy turbine under a library would come back by itself after a restart of its plant. |
| Recognise the shutdown sooner, from a slow rotor under a rising pitch | It would find a library that parks at 70°, but the first seconds of any shutdown still look like regulation. |
| Check the old state before a new run erases it | That takes 500 calls or more for each turbine, within the search for a base. After a cold start there is no old state. |
| Save the library's state in an orderly stop | It needs a new store of 64 KiB for each replica, and a host that loses its power gets no warning. |
| Keep the state into the new run, check it there, and latch only if nobody has it | Chosen. |

The base names the state by its digest. Usually all three replicas have it. One that does not fetches a checkpoint, as after its own restart, so nothing new travels. That state may be
one replica's alone and unconfirmed, so it never regulates again: it is only checked, at one call in a cycle, and then erased.

A cold start has to know whether there was such a state. On the unit's disks that would take a write at each start of the turbine, and a wait for it. So each command says so, and the
turbine keeps that bit with its proof, whose loss latches a stop anyway. A parked turbine therefore still comes back from a power cut by itself.

The price is that a generating one does not. `scenarios/own-library.toml` expected no latched stop after its power cut, which is this very bug. It now has an operator restart the turbines, and
its test demands exactly one stop for each, for `state_lost`. `bench/scenarios/rosco-power-cut.toml` and `a_copied_library_outlasts_a_power_cut` gained the same restart,
and the audit under a library allows that one fault once two of the unit's replicas have been killed. The open case, which killed the plant in two ways under ROSCO, passes. It gave way to
`Libraries.ThatHaveBegunToShutDownStayDownThroughAnyNewRun`, which has those two and six more ways to begin a run, under a library that parks at 70°.

Before this, three drills of `rosco-power-cut` left 183,073, 139,455 and 141,630 cycles per million unserved, and latched 23, 0 and 0 turbines. Those figures no longer hold, and have left the manual.

An engineer's switch of law still erases a library unchecked. It is a person's order to be rid of that library.

## Long runs

We considered wrapping record 2 for a library that gives the same commands either way in a test at install. ROSCO did so over 60,000 calls. But ROSCO's source compares the time with
`SD_Time`, `SU_StartTime` and others that no short test reaches, and libraries that are installed already have no such record. One rule for all is simpler: stop in order, erase, and start. It costs a river turbine
half a minute in 36 hours, or 0.02%, and a tidal one nothing. Turbines that started together stop together.

## Constants

A copy checks two pages in each call against sums that were taken after start-up ([LISTED-3](bugs/listed-3.md)). A page that the library has since written is judged by its saved copy, so a flip from before
that write is found too. The same sums replace the template's checksum. A pass takes under 6 s for the example, and about 10 s for ROSCO.

With the new records, that adds about 1 µs to a call of ROSCO with warm caches, and 3 µs with cold ones. In three alternating runs of `tidal-law-bench` on a busy machine, a cold step took
53, 49 and 51 µs before, and 51, 56 and 56 µs after. Two days of tides under ROSCO with `tidal-law-month` had no false shutdown.

## libc

We answered each call that libc makes for `qsort`, `sysconf`, `realpath`, `tmpfile`, `mkstemp`, `fdopen` and `getentropy`, and the other harmless questions about the machine ([SHORE-7](bugs/shore-7.md)).
Constant random bytes would hang any loop that rejects a sample, so they come from a generator whose state is the library's. Writes to a temporary file could not simply be dropped, as those to a log are:
the library would read back nothing, and go on with it.

## Tests that changed

| Was | Is | Why |
|---|---|---|
| `ALongRun.BlanksALibraryThatWouldRunOutOfRoom`, `LibraryLaw.BeginsAfreshAtFullLoadWithoutATrip` | `ALongRun.ParksTheTurbineOfALibraryThatWouldRunOutOfRoomAndStartsItAgain` | Nothing is erased at full load now. The new test demands rest first, and no trip. |
| `ALongRun.NeverShowsALibraryOneTimeTwice`, and the open case `CostsALibraryNoStateEvenInARiver` | `ALongRun.ParksTheTurbineOnceBeforeALibraryWouldSeeOneTimeTwice` | The same demand on the time, in closed loop. The open case asked for what DISCON's float cannot give. |
| `LibraryLaw.KeepsTimeToTwoMillisecondsThroughThirtyDaysWithoutAStop` | the same new test | It held format 12's erasing after nine hours, which is deleted. |
| `LibraryLaw.NeverExceedsAPowerLimitForALibraryThatSwingsBetweenExtremes` | the same, with its seed and limits | To feather a slow rotor is now a shutdown, so the test restarts the law at once. |
| `LibraryLaw.ShowsALibraryTheBladesAndPitchesEachNearTheCollective` | the same | It lost its half for format 12, and also checks the collective pitch. |
| `Library.IsRefusedIfItWouldRunWithoutAFolderThatExists` | the same | To look for `./` is allowed. Four more ways to list a folder, or look for one, are refused. |
| `LibraryTrial.RefusesALibraryThatDoesNotControl` | the same | A library that always feathers is refused for its shutdown. A new one is refused for its energy. |
| the open case `two_equally_damaged_libraries_outvote_the_sound_one.py` | `Library.EndsWithinSecondsOfAFlippedBitInMemoryThatItNeverWrites` | It flips a bit in every mapping, and allows the same six seconds. |
