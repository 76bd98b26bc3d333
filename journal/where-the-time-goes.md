# Where the time goes, with a process for each replica

The target is 1,000 turbines on three servers, through the loss of one. This is the state before replicas are grouped.

The job is [one-server-dead.toml](../bench/scenarios/one-server-dead.toml): 1,000 turbines in stations of 50, under the shipped law, with 200 setpoints a second. One of three hosts dies after a second.
All of it ran on one quiet VM of 32 cores, since [three separate servers](separate-servers.md) do not start so many turbines, and one VM does not carry them under ROSCO.
[`where_time_goes.py`](../bench/README.md#where-the-time-goes) ran three times for 81148294, in turn with three times for 2826b930. A figure is the median of the three, and is of 81148294 unless it says otherwise.

| | Measured | The limit, and how it was counted |
|---|---|---|
| **What a turbine-cycle costs** | | |
| Controller cores | 11.9, from 11.2 to 12.1; at 2826b930, 11.4, from 11.1 to 12.4 | 0.4, from the next row |
| Controller CPU | 119 µs | about 4 µs: three steps, and 0.13 datagrams of 9 µs each |
| … of which one replica's process | 36 µs | 0.86 µs, as timed for the bare state machine over adjacent rows, with its tag, checksum and record |
| Bytes sent | 1,740 | about 160: a sample's row of 32 bytes and a vote's of 20, for each of three replicas |
| Cycles unserved per million, in each run | 17; 0; 0; at 2826b930, 128; 102; 0 | 0 |
| **How far into its cycle a stage is reached, in µs** | half; 90%; 99%; the last | |
| The sample is taken | 685; 1,067; 1,535; 3,592 | 0 |
| The first replica is awake | 1,853; 2,469; 3,030; 4,909 | 1,000, by the timetable |
| The second replica is awake | 2,155; 2,894; 3,920; 8,349 | 1,000 |
| The pair is at the turbine | 2,750; 3,368; 4,230; 9,601 | a little over 1,000. The deadline is 10,000 |
| **A setpoint, slowest 1%, in ms** | | |
| Answered | 118, from 81 to 174 | not counted |
| In effect | 55, from 36 to 81 | not counted |
| **Cores over four seconds** | computing; in the kernel; waiting for a core | |
| The 2,000 living replicas | 5.4; 1.8; 89 | |
| Lanes, which send for them | 1.6; 1.9; 10 | |
| Plants | 1.9; 0.6; 0.1 | |
| Gateways | 0.8; 0.3; 0.4 | |
| The drill and its operators | 0.6; 0.7; 0.5 | |
| The whole machine | 14 idle, 0.7 in network interrupts, 0.35 waiting for the disk, 0.01 withheld | |

The cores come from `/proc`, and cover whole cycles rather than only the time until 90% are done. Time in the kernel is both sending and switching, which this method cannot tell apart.
The drill's report has no median for setpoints. The limits are estimates from a throw-away program, and leave out orders, clocks, heartbeats and reports.

## What it shows

The controllers use 30 times the CPU of the limit, and 11 times its bytes. Format 14 changed neither by more than the runs differ.

Replicas mostly wait. For each microsecond that one runs, it stands 12 in the queue for a core, while 14 cores are idle on average. A station's replicas all wake in the same slot,
and then run one after another, each in a process of its own. From that we infer that the last replicas of a station are late because they wait for the others.

The long tail, from 90% to the last pair, is 6 ms and nearly reaches the deadline. We did not trace single cycles. The host's death and the CPU that the VM withheld, 0.05 to 0.7 s in a run, both fall into it.

So the way forward is to give each host less to do, and not to spread the work: one wake and one datagram for a group of replicas.
