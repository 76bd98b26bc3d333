# A leader that dies between proposal and command

**Problem.** Followers that have voted think the cycle is done, so nobody takes over, and the command never leaves.
`tidal sweep` fails the leader at 200 phases of the cycle. It showed one missed cycle for each fault from 1.10 to
3.05 ms in, and none otherwise: 0.2 per leader fault. With either design below it shows 0.

**A reminder** (`d8edc93`). If no command has come by slot 4, the turbine repeats its sample. Followers wake in slot 5
to look for that, treat the cycle as undecided again, and take over. It needs no new frame, but two followers and the
turbine wake once more in every healthy cycle.

**A backup command** (`05296fe`, kept). The leader signs its command and puts the signature in the proposal. A follower
that accepts works out the same command and sends it to the turbine, in place of a time frame that it sent anyway. The
turbine uses it at the cycle's end if the leader's own never came. Since the turbine is served meanwhile, this commit
also lets a leader wait three troubled cycles before standing down. The figures are of both changes together.

## Drills

400 turbines on 40 hosts, clocks at ±200 ppm, 200 setpoints a second, on a quiet 32-core VM. Leaders are killed or
paused for 50 ms, by turns, at shifting phases. Three runs each, the designs alternating.

| 2,000 faults, ten at a time, 23 s | Reminder | Backup command |
|---|---|---|
| Missed per leader fault | 0.0005, 0.0015, 0.0045 | 0, 0, 0 |
| Missed per million | 1, 14, 38 | 1, 0, 0 |
| Worst gap | 1, 1, 2 | 1, 0, 0 |
| Controller cores | 11.1, 11.2, 11.1 | 9.4, 8.6, 9.2 |
| Plant cores | 2.06, 2.06, 2.05 | 1.74, 1.68, 1.77 |
| Datagrams per turbine-cycle | 13.7, 13.7, 13.7 | 13.7, 13.7, 13.7 |

| 2,400 faults, 400 at a time, 11 s | Reminder | Backup command |
|---|---|---|
| Missed per leader fault | 0.063, 0.003, 0.003 | 0, 0, 0 |
| Missed per million | 336, 18, 18 | 0, 0, 0 |
| Worst gap | 2, 1, 1 | 0, 0, 0 |
| Controller cores | 11.1, 9.9, 10.1 | 9.3, 8.8, 9.8 |
| Plant cores | 2.01, 1.88, 1.92 | 1.74, 1.75, 1.77 |
| Datagrams per turbine-cycle | 13.3, 13.1, 13.1 | 13.0, 13.3, 12.8 |

No run had a safe stop, or a gap excused by a stall. The backup command served about 400 cycles a run in the first drill
and 470 in the second: the 0.2 that used to be lost.

## The reminder broke P1

One of those reminder runs broke P1, so we ran its second drill 16 more times, on another such VM. It missed 0.005 to
0.20 per fault there, stopped turbines in five runs, and broke a promise in ten. (The backup command was not run on that
VM.) Two broke P1, both at the cold start: a turbine accepted zero pitch where the law gave 90°.

The records show the proposer of the cold start taking the lead a second time, in a cycle that all three had decided.
Our reading is this. It sent another Prepare while it was already leading. The reminder made the followers undecided, so
they promised. Its own cycle counted as decided, so it sent its blank initial state as the command. A replica that leads
no longer sends a Prepare.

## Choice

The backup command. It asks for nothing at the moment of failure, when the cores are busiest, and never reopens a
decided cycle. The reminder's extra wakes cost about a fifth more CPU. The backup command's price is a second way into
the actuator, and a command up to 7 ms later than usual, though still in its cycle.
