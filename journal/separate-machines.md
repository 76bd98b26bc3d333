# Separate machines

Until this, every run had shared one kernel. These used rented 4-core VMs joined by tunnels that run
on the same cores, so the network is slower than a plant's, and speeds vary between VMs and runs.
Each row is one run, and no run is left out. [bench/machines](../bench/machines/README.md) has the
commands. **P1, P2 and P3 held in every run in the tables, and no saved setpoint was lost.**

The seven faults of one host are a kill, a pause, a partition, one in each direction alone, and two
power cuts, for 3 or 4 s each. A power cut kills the programs and drops every write that was not
synced. A blackout does that to every host and plant, and they come back up to a second apart. Cycles
held by a stop count as missed.

## 400 turbines on 40 hosts

Eight plant machines, two gateways, 200 setpoints a second (Zipf 1.1), one watcher; commit 4a38309.
The round trip was 1.5 ms at the median and 2.2 ms at p99. A slot is a tenth of the cycle, the clock
bound two slots and the stated delay 0.6 of one. The verifier takes those, but at 10 ms this network
does not keep that delay, and a bound of 2 ms is eight times the default.

| Cycle | Faults | Missed per million | Worst gap | Stops | Setpoints saved; refused | Answered, p99 |
|---|---|---|---|---|---|---|
| 10 ms, bare skeleton | none, 15 s | 1,458 | 3 | | | |
| 10 ms | none, 15 s | 622 | 3 | 0 | 3,058; 0 | 27 ms |
| 10 ms | 7 of one host, 60 s | 228 | 54 | 3 | 12,067; 0 | 27 ms |
| 10 ms | 5 blackouts, 62 s | | | 348 | 9,401; 187 | 31 ms |
| 15 ms | 7 of one host, 60 s | 66 | 2 | 0 | 11,983; 0 | 302 ms |
| 20 ms, bare skeleton | none, 20 s | 185 | 6 | | | |
| 20 ms | none, 20 s | 40 | 1 | 0 | 3,881; 94 | 906 ms |
| 20 ms | 7 of one host, 60 s | 58 | 2 | 0 | 11,481; 429 | 909 ms |

**P4 did not hold at 10 ms. The shortest cycle at which it held was 15 ms**, for one minute, with
nothing tried in between. That is no guarantee: the skeleton's gap of 6 at 20 ms shows that these
machines can stall for longer than either cycle allows.

The long gaps at 10 ms look like such stalls, though no witness ran. Thirteen gaps of 3 fell in one
cycle on one plant machine, as 50 turbines missed together. Each stop hit a unit on the faulted host
just as a second of its hosts had 11 to 30 replicas marked absent at once.

A blackout took some tenths of a second to reach every machine, so a turbine whose plant outlived its
hosts stopped, and the operators restarted it. Every unit formed again by itself, and all 1,200
replicas were whole within 2 s of the order to start. The 2,833 other requests ended as unknown.

## 20 turbines on 4 hosts

These came first. One plant machine, two gateways, 40 or 100 setpoints a second, and a round trip of
1.0 ms (1.9 ms at p99). The clock bound was 0.4 of a slot, near the most that the verifier then took.

| Cycle | Faults | Missed per million | Worst gap | Stops | Saved setpoints |
|---|---|---|---|---|---|
| 10 ms, bare skeleton | none, 20 s | 125 | 1 | | |
| 10 ms | none, 20 s | 925,868 | 1,987 | 92 | 162 |
| 10 ms, bound 1.2 ms (see below) | none, 20 s | 0 | 0 | 0 | 802 |
| 15 ms | 3 of one host, 30 s | 277,918 | 145 | 193 | 1,142 |
| 20 ms, bare skeleton | none, 20 s | 0 | 0 | | |
| 20 ms | none, 20 s | 0 | 0 | 0 | 798 |
| 20 ms | 7 of one host, 80 s | 88 | 2 | 0 | 3,289 |
| 20 ms | 10 blackouts, 90 s | | | 22 | 5,815 |
| 50 ms | none, 20 s | 0 | 0 | 0 | 1,624 |

## The power-cut test can fail, and at first it did not

We took the `fdatasync` out of the controller and cut the power once. All 20 units lost their
setpoints, and our judge passed the run. It looked for a cycle decided with too old a revision, but
the units saw from their turbines' echo that setpoints were lost, and decided nothing more. The judge
now also demands that they are in force at the end. It fails that run for all 20 turbines, and still
passes the others, judged again from the same records.

## What limited the cycle was the clock bound, not the hops

We expected the four hops to be the limit. But a clock is read to within half a round trip, here
0.5 ms, and the verifier wanted two clock bounds in each slot. At 10 ms it therefore allowed no bound
that this network could meet: clocks became unsure 20,283 times, and only 24 of the 60 replicas were
ever admitted. At 15 ms the bound is 0.6 ms, which was too near.

With the verifier's slot rule switched off and a bound of 1.2 ms, the same code missed none of 39,800
cycles of 10 ms. Slots are windows, so a late hop borrows from the next. So the verifier now charges
the two bounds once, to the first takeover, and the 400 turbines ran under that rule. Neither the hops
nor the plant's fan-out (50 turbines took a sixth of a core, apart from the tunnels) called for
another design.

## Also learned

- A unit remembers 56 requests for up to 80 cycles, so a slower cycle takes fewer a second. At 50 ms
  the busiest turbine was sent 32 a second, and refused 343 of 634 as expired. The same limit
  would explain the waits and refusals at 15 and 20 ms above, where it is sent about 40 a second.
- `tidal check` at first took the 376 ms between the machines' boots for clock skew, and broke P5 and P7.
  Aligning records by array time would have the clocks vouch for themselves, so it now goes by cycle alone.

## Ten milliseconds, tried again

40 turbines on 4 hosts, one plant, one gateway, 40 setpoints a second; the code of `1eb2dae` and half an hour more.

| Faults | Missed per million | Worst gap | Stops | Setpoints saved; refused | Answered, p99 |
|---|---|---|---|---|---|
| bare skeleton, none, 15 s | 1,183 | 2 | | | |
| 5 of one host, 65 s | 5,593 | 125 | 16 | 2,564; 0 | 46 ms |
| then a blackout, 24 s | | | 40 | 774; 17 | 42 ms |

`tidal check` passed the merged records of both, with the replay, and no saved setpoint was lost. **P4 again did not
hold.** All 16 stops fell in one half second while a host was dead, in which surviving replicas decided nothing for up
to 120 ms. No witness ran, so we cannot say what held them up. Most other misses also came to many turbines in the same
cycle, which is a stall's mark and not that of a path that is too long. The reserve is already a path of three hops,
and it served 266 cycles. So we built no further design.
