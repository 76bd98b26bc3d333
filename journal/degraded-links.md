# Lossy links and noisy hosts, the same in a drill and in the simulator

With 1% loss and 0.2 ms of jitter on every link of 400 turbines, a drill stopped 56 of them and the simulator none. One
of the two was wrong about what `degrade` means.

Drills here are `tidal drill scenarios/lossy-links.toml --out DIR`: 8 s of real time on a 32-core VM, with other work
frozen. Simulations are `tidal sim` of the same file, in virtual time. Every run is listed. *Unsynchronized* counts the
`unsure` rows of `events.csv`: each is a clock that could not keep its bound.

## The relays were late

Degraded links went through eight relay threads on the six housekeeping cores. We expected them to overflow, but the
kernel dropped nothing (`RcvbufErrors` stayed 0 in the run where we looked). So we had each relay record, for three
runs, how long after it was due each datagram left.

They carried 530,000 datagrams a second, on 4.2 cores. A datagram left 30 to 50 µs late at the median, 160 to 230 µs at
p90, 330 to 380 µs at p99, and up to 7 ms at worst. So a scenario that asked for 0.2 ms of jitter got more than twice
that. A clock's reading is uncertain by half its round trip, and the bound is 250 µs. Clocks became unsynchronized
thousands of times, and an unsynchronized replica is silent.

| Drill | Missed per million | Stops | Unsynchronized |
|---|---|---|---|
| through the relays | 1,234; 517; 3,182; 4,065 | 3; 0; 47; 84 | 7,278; 4,865; 10,622; 13,670 |
| without them | 9.4; 9.4; 9.4; 6.3; 3.1 | 0 in all five | 15; 8; 17; 11; not counted |
| healthy links | 0 | 0 | not counted |

The second run through the relays is the one without that recording. The fifth without them is of a later build, and is
left out of the figures below.

## What replaced them

| Option | Why, or why not |
|---|---|
| more relays, or a higher priority | not tried: they already filled 4.2 of 6 cores, and any other core is a node's |
| the kernel's netem | not tried: it needs root, and a filter for each of some 10,000 links |
| the sender holds the datagram | not tried: it needs a wake for each, and a paused sender would freeze what is already on the wire |
| the receiver draws the loss and delay | not tried: after a pause it would apply today's faults to old datagrams |
| **the sender draws, the receiver holds** | no hop or thread, and no wake unless the node is waiting for a datagram |

The sender calls the simulator's own `draw_delays`, and writes the delay in front of the frame. The receiver adds it to
the kernel's time stamp, and hands the frame to its node no sooner, with that time of arrival. A cut is a loss of 100%.
The forger, which listened at the relays, is now sent copies. Outside a drill none of this exists: a send tests one null
pointer as before, and so now do a receive and a wait.

The controllers took 4.17 to 4.39 cores with every link degraded, 4.21 to 4.77 with the relays (and 4.2 more for those),
and 4.12 with healthy links. In a drill, `controller_pss_kib` rose from 257 to 276, or 281 with every link degraded.

We had also suspected that the loss was applied twice when both ends are targets. It never was, in either: both ask
`LinkTable::between`, which counts each event once. A test now holds that.

## Then the simulator was the worse one

It misses 175 per million where the drill now misses 9, so we checked that the drill had not become too lenient. In 52
of the simulator's 56 misses a clock of that unit had just became unsynchronized. Its healthy network takes 30 to 70 µs
and a send 4 to 16 µs, where loopback takes a few, and `degrade` adds to that. *Fast* below is
`network = { delay_us = 2, jitter_us = 2 }`.

| On every link | Drill: missed per million, unsynchronized | Simulator, fast | Simulator, default |
|---|---|---|---|
| 1% loss, 0.2 ms jitter | 6 to 9; 8 to 17 | 16; 59 | 175; 2,751 |
| 1% loss, no jitter | | 0 missed | 6 missed |
| 5% loss, no jitter | 874; 0 | 890; 0 | |
| 1% loss, 0.03 ms delay, 0.24 ms jitter | 269; 3,724 | 717; 6,014 | |

On loss alone they agree. With jitter the result is steep in the delay: taking 12 µs off each trip in the last row,
about what a simulated send costs, gives 270 and 3,513. We chose that figure after seeing the gap, so it shows only how
little separates them.

We changed neither network. But the 175 is not the price of 1% loss, which is about 6. It is the price of trips of up to
290 µs in an array that was planned for 150.

## Noisy hosts

`stall` lives in the scenario runner alone, which turns it into ordinary pauses. Each machine draws from a stream of its
own, on a timetable that a late runner does not shift, so one seed gives a drill and a simulation the same pauses.
Lengths over `max_ms` are cut down to it, which keeps the median. The time between pauses is worked out from the mean of
the lengths as cut: at a median of 8 ms and a maximum of 25 that is 10.5 ms and not 13.2, which would have made a share
of 2% into 1.6%.

`scenarios/noisy-hosts.toml` with `duration_s = 8`, one run of each:

| | Pauses of replicas | Missed cycles | Stops |
|---|---|---|---|
| drill | 15,900 | 428 | 4 |
| simulator | 15,900 | 427 | 4 |
