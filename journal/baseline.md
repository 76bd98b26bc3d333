# The baseline

The first commit that does the main job from start to finish: 1,200 controller processes command 400 turbines every
10 ms under operator load, and a killed leader is replaced inside its cycle. It is `61ecc6e`, tagged `baseline`, and
later versions are [measured against it](../docs/performance.md).

Three runs of each drill, in order, at 400 turbines on a quiet 32-core AMD EPYC VM:

| Drill | Missed | Worst gap | Stops | Passed |
|---|---|---|---|---|
| Steady state, 20 s | 8.7, 0, 0 per million | 2, 0, 0 | 0, 0, 0 | 3 |
| All 400 leaders killed | 0.203, 0.210, 0.205 per leader fault | 476, 1, 1 | 45, 0, 0 | 2 |
| A host paused 20 times | 0.28, 0.60, 0.20 per leader fault | 3, 3, 1 | 9, 45, 0 | 1 |
| A host restarted | 2, 2, 5 cycles | 1, 1, 1 | 0, 0, 0 | 3 |
| Two hosts killed | 9, 9, 19 cycles | 2, 2, 2 | the 2 that they share | 3 |
| 2,400 leader kills | 0.206, 0.199, 0.209 per leader fault | 2, 2, 2 | 0, 0, 0 | 2 |
| 2,400 leader pauses | 0.447, 0.496, 0.446 per leader fault | 3, 3, 3 | 400, 400, 400 | 3, by the excuse of stalls |

In steady state, its controllers took 8.8 to 10.5 cores and 262 KiB each. Skew in a unit was 36 µs (p99.9). A setpoint
was saved in 23 ms and in effect in 43 ms, and a restarted host was reintegrated in 60 ms (all p99).

The 0.2 per fault comes from [leaders that die between proposal and command](backup-command.md). The 45 stops after the
mass kill had no stall to excuse them, and broke P4 and P7. One run of the 2,400 kills broke P7 three times.

Its drill harness still had [the `waitid` flaw](drills.md), which holds up the controllers' cores when many are paused
or resumed. The stall detector saw 217 to 245 stalls in each run of host pauses, and 775 to 798 in each of leader
pauses, against fewer than 10 once that was fixed. So those two rows probably say more about the harness than about the
protocol, and overstate what we have gained since.
