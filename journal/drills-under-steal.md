# Why drills failed on a machine that withholds CPU

**Problem.** On busy VMs, drills of 400 and 1,000 turbines often ended with "some turbines had no command after 30 s". We
had blamed the machine, and then the clocks' start-up. Both guesses were wrong.

**Method.** A thread of the highest priority on each of ten cores took a share of its time, in stalls of random length. It
reported that time as steal, in a private copy of `/proc/stat`. Compilers ran meanwhile, and the hypervisor withheld up to 5%
more. So the counts below show causes, and are no measure of service.

| Taken, and the mean stall | What happened | Cause | Change |
|---|---|---|---|
| 55%, 12 ms | 120 turbines "did not start", yet each had a command within 2 s | A turbine latched while it was still held for its witnesses. The drill waited for a command that it would never accept. | Such a turbine ends the wait, and is judged as stopped. All 23 drills of the tests then started, at 55% and at 72%. |
| 55%, 10 ms | 58 of 60 turbines latched in a pause of all hosts, and the test wanted 60 | The test was wrong. The watchdog counts only punctual cycles, and two turbines were stalled too. | It now names each turbine, and exempts only one whose records show that. |
| 3%, 60 ms | A replica waited 75 ms on a core that it was not known to be on | By reading: one that starts while its lane is away pins itself to the core that the lane has fled. | The guardian fetches it. |
| 3.5%, 6 ms | A lane sat for 300 ms on a stolen core | After any stall of 10 ms, its other core counted as overloaded for up to a second. And a lane that fled to a dead core stayed there. | A lane that gets no turn ignores old figures, and tries its two cores in turn. |

We measured those last two changes on the drill that steals a core from a unit's last two replicas, with 125 turbines. It
failed 11 times in 20 before, 11 with the retries alone, and 5 with both. The hypervisor was calmer in the last series, so
only this is sure: the waits of 300 ms are gone, and the longest in a breach was 85 ms.

The plant of 400 separate devices now has six cores and not four, because those were half busy. We did not measure that alone.

## Waiting for the machine

Under heavy steal a drill can judge safety, but not service ([NOISE-3](bugs/noise-3.md)). Spells of it mostly last minutes. So
`make test` lets each drill wait for its cores, and then runs it once. We rejected three alternatives as weaker tests: to rerun
a drill, to shrink it, and to excuse a failed start. We also tried excusing a stop from before the judged window, and took
that out again for the same reason.

In the first full run on a busy VM, the drills waited 22 minutes in all. Three of them still met 17 to 33% of steal. They started,
broke only P4, and were reported as expected failures. The other twenty passed.

## What is left

Between 2% and 5% of steal, the records do not always show who was late. A lane records no lateness of its own, so a short
stall between a replica's answer and its datagram costs a cycle that nothing explains. Such a drill fails.

## A pause that is recorded too early

At 96a31958, `Faults.WithRideThroughOffTheSamePauseLatchesEveryTurbine/real` failed with 31 s withheld: P6 found 40 commands "without a majority".
We read turbine 307's. All three of its replicas had computed and confirmed cycle 847 with one hash, so the pair was real.
But the drill had recorded their pause from cycle 845, and the checker counts them as certainly down two cycles later.

A drill takes that time before the first of its 1,200 signals. The five breaches that were printed are all of turbines above 300, so presumably
their signals came over 20 ms late. Holding up one signal for 50 ms gave the same breaches ([LISTED-55](bugs/listed-55.md)).

| Option | Verdict |
|---|---|
| Skip more cycles at each end | No number is enough for every stall, and it weakens every quiet run |
| Wait until each process is seen stopped | The kernel reports that only once all its threads have stopped, and one may be in a sync for 0.4 s. A pause of 100 ms would then latch turbines. The cycle's thread takes the signal before it runs on |
| Two more times in each fault's record | It needs a new format |
| Mark the moments after the last signal and before the undoing, with the record that the simulator writes when a deferred pause begins | Chosen. Where the signals take under a cycle, the same cycles are judged as before |
