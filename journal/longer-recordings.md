# A recording that holds its cause

[DRIVE-5](bugs/drive-5.md): a slow sensor is put up with for three of its updates, which was 3 s for the example map's gearbox oil. The
recording had 1 s on each side of the stop. So it began with the value already bad, and ended with the rotor at 69% of its speed. An
operator's stop took 9 s to feather, and one on a slow drive 35 s.

| Option | Rows for each stop | Verdict |
|---|---|---|
| Every cycle, from 4 s before to 10 s after | 1,400 | With signals, two rows travel in each report, so it would take 70 s to arrive. It still misses a sensor that updates every 2 s |
| Freeze the recording when a value first goes bad | 402 | It needs the sensor rules inside the recorder, and does nothing for the run-down |
| One cycle in each second beyond the 201 | 241 and the run-down, up to 301 | Chosen. No frame or file changes its layout |

The first two were only reckoned, not built. The run-down ends when the rotor rests, and not after a fixed minute, because the plant
rewrites a turbine's file for each new row. A speed sensor that reads zero ends it early.

The new rows are in `lead_in` and `run_down`, so a program that expects 201 `cycles` still gets them. A cause that began more than 41 s
before its stop, such as a value that is stuck for minutes, is still not seen to begin.

The tests of the recorder that list its rows exactly now list the lead-in too, and run four cycles longer to send it.
`BlackBoxTest.HasNoRoomForARestartWhileItCouldLoseAnUnheardStop` demands that every cycle around each stop is heard, as before, and no longer
that nothing else is.

The console's test of a recording exported it as soon as one missed cycle showed, and demanded the last cycle before the stop. It failed once, on a
recording that had arrived up to two cycles before. It now also waits for the first stopped cycle.
