# The two-hop cycle on separate servers

**Nothing saved was lost, and the targets for service are still missed.** At 10 ms with a host dead, 400 turbines leave about three times
the skeleton's cycles unserved by the median, and some latch. 800 now start, unless a host is starved. 1,000 do not, on three 8-core
hosts. At 20 ms an earlier build carried 1,000 with one host dead.

[The third series](#the-third-series) has the newest runs, and the sections before the second describe the first. Each had other
VMs, so two series cannot say which build is faster. [separate-machines](separate-machines.md) has the earlier cycles' runs.

## The question

On one machine a datagram costs a few microseconds, all hosts share one kernel, and no write is ever lost. So drills cannot say:

1. whether three 8-core servers carry 400 turbines at 10 ms, and then 1,000, with one server dead, when datagrams are costly and
   each machine stalls by itself;
2. how much of what is unserved is Tidal's doing, and how much the machines', which the skeleton shows;
3. whether a saved setpoint survives a real loss of unsynced writes, and a real partition;
4. whether a turbine costs the same among 4,000 as among 400.

The first three need three hosts, the plant's machines and one for the gateway. The fourth is worth its machines only if they hold.

After the first series a late vote came to earn no backlog, a forced start and the lanes' guardian changed, and a step grew a
little. A second series asks 1 to 3 again, and also:

5. whether one slow host still harms the others, which needs a network that can be filled;
6. what is the most that starts at 10 ms and runs with a host dead, and whether it helps to start the plants one after another.

Distant peers then moved onto their own host. A third series asks:

7. whether 1,000 turbines now start, and which frames fill the tunnels while they do and while a host is dead.

## Method

Hosts were rented 8-core AMD EPYC VMs. Each plant of 200 turbines had a 4-core VM, and so had the gateway with its operators.
Tunnels on the same cores joined them, with an MTU of 1,500 and a round trip of 1 to 2 ms. That is far slower than a plant's
network, and speeds vary between VMs and from minute to minute. One host lost over two cores to its hypervisor even with no
replica on it, and we replaced it before the five rounds. [bench/machines](../bench/machines/README.md) has the commands.

Unless we say otherwise, the build is `619d0d03` without that hour's unrelated features, and turbines are in stations of 50. Each
run is a new site. It warms up for 12 to 15 s, a host is killed, and operators then send 100 skewed setpoints a second for 10 s.
Unserved cycles are the outside judge's, raw, for those 10 s. Latched stops are for the whole run, and operators restart them.
"Withheld" is the mean number of cores that the live hosts and plants lost to their hypervisors, all together. The rows of a
table took turns, and the dead host changed from round to round. The skeleton's dead host never starts.

## 400 turbines on three hosts, at 10 ms

| | Unserved per million | Median | Latched stops | Withheld |
|---|---|---|---|---|
| **All alive:** skeleton | 475; 0; 62; 0; 8,995 | 62 | | 0.7; 0.7; 2.5; 0.8; 1.6 |
| horizon 0 | 3,839; 6,890; 0; 391; 58,269 | 3,839 | none | 1.1; 1.5; 1.0; 1.5; 3.2 |
| horizon 3 | 0; 1,500; 17,574; 6,412; 2,927 | 2,927 | none | 0.3; 2.6; 2.8; 0.8; 1.7 |
| **One dead:** skeleton | 0; 3,395; 117,815; 38,308; 25,570 | 25,570 | | 0.2; 0.9; 1.8; 1.8; 1.6 |
| horizon 0 | 245,105; 7,497; 378,255; 324,878; 49,699 | 245,105 | 109; 0; 420; 405; 0 | 1.6; 0.5; 1.5; 2.8; 0.8 |
| horizon 3 | 22,579; 75,830; 74,203; 130,590; 23,162 | 74,203 | 0; 0; 26; 167; 0 | 1.2; 1.3; 1.1; 1.8; 0.8 |

The skeleton shows that these machines forbid 10 per million. But Tidal is not within twice the skeleton either. A sixth round,
on three other hosts with one dead, gave 3,968, 40,531 and 22,289, and no latched stop.

**With a device for each turbine** and all hosts alive, the one run collapsed: all 400 latched, and no cycle of the 10 s was
served. The skeleton then missed none, at 55,000 datagrams a second from each host. Tidal's hosts sent twice that.

## 1,000 turbines, with one host dead

| Cycle | Hosts | Skeleton | Unserved per million | Latched stops |
|---|---|---|---|---|
| 10 ms | 3 | 3,257 | did not start | |
| 10 ms | 3, with only two plants | 46,049 (`33fa066d`) | did not start | |
| 10 ms | 6 | 52,407 | 999,926 | 113 |
| 10 ms | 9 | 40,671 | 916,204; at horizon 3, 918,030 | 3,259; 3,579 |
| 15 ms | 3 | | 657,887 | 3,335 |
| **20 ms** | **3** | –; 872; 8; 250; 0; 0 | 1,356; 1,000,000; 6,820; 836; 430; 63 | 0; 1,689; 0; 0; 0; 0 |

Every run that failed had failed to start, before the host was killed. At 20 ms, 0.2, 1.6, 1.4, 1.1, 0.8 and 0.4 cores were
withheld. In the second of those runs only 2,000 replicas were whole after 35 s. One host was flooded, and we killed another.
More hosts do not help, as a station's frames then go to more places: a ninth of the replicas costs the skeleton 29,000
datagrams a second, and a third 49,000. **We did not run 4,000.**

## What limits it

For one host of 400 turbines:

| | Cores | Datagrams sent a second | Mbit/s | Round trip, median, ms |
|---|---|---|---|---|
| skeleton | 0.6 to 1.0 | 19,800 | 189 | 1.2 to 2.7 |
| Tidal, a minute after its start (`33fa066d`) | 1.3 to 1.9 | 17,000 | 105 | 1.8 to 2.4 |
| … 12 to 22 s after it | 1.8 to 2.2 | 25,000 | 150 | 2.1 to 2.7 |
| … with a host dead | 1.8 to 2.2 | 29,000 | 160 | 2.3 to 3.7 |
| 1,000 turbines that do not start | 4.5 to 5.1 | 140,000 to 220,000, of which 100,000 to 120,000 leave | 250 to 300 | 38 to 373 |

1. **Packing depends on the clocks agreeing, and the clocks on the network.** Each turbine of a station keeps its own time. A
   start leaves them 6 to 15 ms apart, and they close in by 0.5 ms a second. Until then their frames leave separately. At 1,000
   turbines a datagram holds 300 bytes, the tunnel overflows, and no reading is narrow enough to bring the clocks together. It
   never recovered in the minute that we waited. [Two changes to start-up](scale.md#what-went-wrong) were followed by clean
   starts at 400, where up to all 400 had latched. They did not narrow the spread here, as round trips during a start reach 25 ms.
   The next design to try gives a station one time for all its turbines.
2. **Lateness makes work.** A turbine sends again, in every cycle, the entries that a replica has not acknowledged, though they
   may only be late. When one host became slow, a plant of 200 sent 900 Mbit/s instead of 100 and dropped frames for the sound
   hosts too. That run, with all hosts alive, left 858,872 per million unserved. Second copies also double a plant's traffic
   for about 30 s after a start, and a dead host is still sent 120 Mbit/s.
3. **The hypervisor withholds cores,** mostly for a few milliseconds at a time, and more when we load it. With a host dead, each
   such stall on any machine costs cycles. Unless the array had collapsed, at most about a sixth of a run's unserved cycles had
   fewer than two synchronized clocks, and the plant was late for at most about a quarter. The rest were late frames.

Two guesses were wrong:

- **That we starve the tunnel.** It has ordinary priority, and waited 0.1 to 0.2 s a second for a host's core. We confined Tidal to
  half of each machine, which nearly halved that. With a host dead it then left 235,966, 76,168 and 217,170 unserved, in turn with
  67,327, 22,484 and 189,443 unconfined (`33fa066d`). So the core plan stays.
- **That bytes are the limit.** The skeleton sends more of them than Tidal does, and at 1,000 turbines 470 Mbit/s with no loss.

The other exploratory runs at 400, which waited longer or shorter after the start:

| Build | | All alive | One dead |
|---|---|---|---|
| `33fa066d`, with the bad host | skeleton | 0 | 1,938; 1,130 |
| | horizon 0 | 733; 7,448; confined, 4,847 | 1,000,000; 221,116; confined, 118,671 |
| `33fa066d` | skeleton | 12,250 | 4,420 |
| | horizon 0, and 3 | 37,339 | 310,280, and 15,291 |
| the first change to start-up | skeleton | 6,915; 3,680 | 472; 5,448; 9,022 |
| | horizon 0 | 31,887; 8,303 | 10,317; 234,166; 228,078; 28,381 |
| | horizon 3 | 858,872; 295 | 191,488; 7,467 |

With those builds 1,000 turbines did not start in four tries.

## Power cuts and partitions

These runs have 400 turbines at 10 ms and last a minute. A power cut drops every write that was not synced. The five faults,
of 3 or 4 s each, are one host's power cut, a host cut off, a host cut off one way, all three cut off from each other, and the
site split in two.

| Faults | Build | Setpoints saved | Lost | Refused; unknown | Latched stops |
|---|---|---|---|---|---|
| the five, at 200 setpoints a second | `33fa066d` | 10,623 | 0 | 565; 410 | 400 |
| the five | `619d0d03` | 5,336 | 0 | 160; 352 | 600 |
| every host's power, then twice every host's and plant's | `33fa066d` | 4,438 | 0 | 0; 1,648 | 1,200 |

`tidal check` and the outside judge passed each run, and each ended with all 1,200 replicas whole. Hosts that reach the plant
but not each other stop the farm, since a clock's proof needs a second replica.

The first run overloaded the gateway. This load opens a TLS connection for each setpoint, and at 200 a second the gateway's main
thread was always busy, so a handshake took 2 s after half a minute. Its status readings timed out after 37 s, until the load
ended. That is why the later runs send 100.

## What the judges flagged

No run had a wrong command or lost a setpoint. `tidal check` fails those that did not start, for lack of evidence. Also:

- **The load never restarted a turbine.** Its restarts had an idempotency key and named no stop, so all were refused. Our first
  repair sent them twice without a key, and the judge rightly found two answers to what the record called one request. They
  had two ids. A restart is now sent once.
- **P6 was reported broken** in a collapsed run on nine hosts: one replica "voted without the state" for seven cycles. Those
  were the last 70 ms before we killed its host, all of whose records end at about that cycle. The checker allows for such a loss,
  but did so only for a replica with a confirmed state on record, and this one had none. It now goes by the steps too.
- In the same run five units with saved setpoints decided nothing at the end, so the judge could not see those in force.

## The second series

The build is `cd2d8e04`, on new VMs of the same sizes, and one more that judged the records. The method is the same, with a
warm-up of 15 s and no stall detectors. Latched stops are now those that began before the load ended. `tidal check` also counts
the last 3 s and the shutdown, which interrupts stops that might have been released. Its count is in brackets where it differs.

These VMs were noisier, and single machines lost up to half their cores for many seconds. We replaced one host after the first two
of these trials, which had all hosts alive, and one plant after the second of the five rounds.

| Trial | Skeleton | Withheld | Horizon 0 | Latched stops | Withheld |
|---|---|---|---|---|---|
| 1 | 177,332 | 5.0 | 588,417 | 1,381 (1,546) | 7.5 |
| 2 | 80,485 | 5.0 | 215,512 | 0 | 5.9 |
| 3 | 2,495 | 1.5 | 29,356 | 8 | 1.9 |

### Five rounds at 400 turbines

| | Unserved per million | Median | Latched stops | Withheld |
|---|---|---|---|---|
| **All alive:** skeleton | 430,330; 32,952; 912; 9,692; 72,195 | 32,952 | | 3.0; 1.5; 1.2; 2.7; 1.7 |
| horizon 0 | 9,977; 56,571; 1,070; 7,108; 19,785 | 9,977 | 200; 0; 0; 0; 0 | 2.2; 1.4; 1.1; 0.9; 2.9 |
| horizon 3 | 249,804; 13,669; 4,061; 918; 21,471 | 13,669 | 438 (534); 0; 0; 0; 0 (83) | 2.4; 0.8; 2.4; 0.6; 1.0 |
| **One dead:** skeleton | 5,042; 13,812; 18,630; 3,602; 11,532 | 11,532 | | 0.8; 0.9; 0.4; 0.4; 0.7 |
| horizon 0 | 104,152; 883,992; 29,294; 440,745; 79,243 | 104,152 | 200; 957 (973); 0 (315); 199 (266); 0 | 1.0; 3.5; 0.8; 1.7; 1.1 |
| horizon 3 | 70,774; 245,889; 459,682; 724,513; 10,884 | 245,889 | 25 (55); 393; 885 (886); 512 (653); 0 | 1.7; 1.4; 2.6; 4.2; 0.6 |

With all alive, Tidal's medians are below the skeleton's. That is no gain: the skeleton did worse with three hosts than with two,
so the noise is greater than the difference. For the same reason these runs do not rank the horizons.

In the three worst runs with a host dead, one plant lost 2.0 to 2.4 of its four cores, and about 200 stops had latched before the
kill. The other seven still left 1 to 44% unserved. Tidal keeps about two of a host's cores busy and the skeleton one at most, and
with a host dead more was withheld from Tidal's runs.

### One slow host

The same host was slowed in every run, from 3 s before the load until 0.3 s before its end. The delay is on what it sends, and
the cap is each way. The second run of each row is at horizon 3. "Withheld" leaves the slow host out.

| The host is | Unserved per million | Latched stops | Withheld | A plant sends, Mbit/s |
|---|---|---|---|---|
| dead, for comparison | 15,505; 8; 62,819 | 0 (1); 0; 0 | 0.6; 0.3; 1.7 | 155 to 163 |
| 8 ms late | 354,122; 881; 2,962 | 141; 0; 0 | 3.9; 1.1; 0.2 | 114 to 132 |
| 30 ms late | 6,867; 86,669; 38,937 | 0; 88; 0 | 1.1; 2.7; 1.6 | 124 to 128 |
| capped at 50 Mbit/s | 29,559; 3,107; 33,642 | 42; 0; 0 | 0.9; 1.9; 1.9 | 198 to 220 |

**The flood did not return.** A plant sent at most 220 Mbit/s, against 900 in the first series, and every run ended with all 400
commanded. A slow host costs about what a dead one does: the other two must then both be on time. In the two worst runs one of
those lost about two cores. A capped host still costs the plants a third more traffic than a dead one, and the sound hosts a fifth.
We did not put the old build under these faults, and its collapse came from a host that was slow by itself.

### More than 400 turbines

These warmed up for 30 s at horizon 0, and then a host was killed. "In turn" starts the hosts together, and a plant every 5 s.

| Turbines | Plants start | Commanded, and replicas whole, before the kill | Unserved per million | Latched stops | Withheld |
|---|---|---|---|---|---|
| 600 | skeleton | | 2,888; 86,788 | | 0.5; 1.3 |
| | together | 600 and 1,200; 595 and 1,196 | 42,597; 1,000,000 | 0; 600 (601) | 0.8; 4.0 |
| | in turn | 600 and 1,405; 62 and 1,201 | 15,246; 1,000,000 | 0; 600 | 0.5; 2.9 |
| 800 | skeleton | | 5,684 | | 0.7 |
| | together | none | did not start | (33) | 2.0 |
| | in turn | none; none | did not start, twice | (264); (29) | 4.9; 2.9 |
| 1,000 | skeleton | | 202,155 | | 3.4 |
| | together | none | did not start | (7) | 3.4 |
| | in turn | none | did not start | (156) | 4.8 |

**400 is the most that we saw outlive the death of each of its hosts.** At 600, about a host's worth of replicas was already out
before the kill. In the first round we happened to kill that host, and the array ran on. In the second we killed a sound one, while
another lost about three cores, and everything stopped.

**Starting the plants in turn does not help.** An array that does not start sends 100,000 to 210,000 datagrams a second from each
host, where the skeleton sends 38,000 to 47,000. Our guess is that replicas which wait for their plant already fill the tunnels, so
that it is the replicas which must start in turn. That is untried. In the first run of 800 in turn the gateway began 14 s late, as
the load of the run before had overrun, and left no record.

### Power cuts and partitions, again

Each run has 400 turbines, and 100 setpoints a second for 75 s. It cuts one host's power, makes two partitions, cuts every host's
power, and then every host's and plant's. Each fault lasts 3 to 5 s. The gateway keeps its power.

| Horizon | Partitions | Setpoints saved | Lost | Refused; unknown | Latched stops, by `tidal check` |
|---|---|---|---|---|---|
| 0 | a host cut off; all three from each other | 6,397 | 0 | 79; 1,203 | 1,200 |
| 3 | a host cut off one way; the site split in two | 6,273 | 0 | 0; 1,178 | 1,001 |

Both judges passed both runs. Within about 4 s of each repair all 400 were commanded again, with the operators' restarts.
`tidal check` could not replay 709 and 2,996 of about four million commands.

### What the judges flagged this time

No promise was reported broken. `tidal check` fails the runs that did not start, for lack of evidence, and the outside judge
fails them as nothing was saved. The outside judge also failed two runs that ended collapsed, because units with saved setpoints
decided nothing at the end:

- 33 units in the fourth round, at horizon 3 with a host dead. All were on the starved plant and showed `no_majority`. Each one's
  last decision and last status had its last saved revision, or a later one.
- One unit in the second run of 600 started together. The judge's other checks of setpoints passed, and we looked no further.

## The third series

The VMs had the same sizes, and were noisier still: the skeleton alone left up to 48% unserved. Runs warmed up for 13 s, at
horizon 0. "Before" is `a1811b58`, and "after" is `48af93a3` without two changes to the gateways.

### Why 1,000 turbines sent three times the datagrams

Our guess about distant peers was wrong, or not the whole cause. With those on their own host, a host of 1,000 still tried to
send 140,000 datagrams a second, of 400 bytes each, and its tunnel dropped 40% of them. A lane sent all that it had after every
batch. Scattered clocks and late samples make small batches, so trouble multiplied the datagrams, and those kept the clocks apart.

| Option | Result |
|---|---|
| Limit how often a lane may send | It would also delay votes, just when they are late. Not built |
| Wake replicas that cannot vote on a coarse grid | It leaves those that are searching for a base, and delays recovery. Not built |
| **Let routine frames wait four slots for others** | 34,000 to 45,000 datagrams a second, and under 3% dropped. No vote for a command waits |
| Hold frames within a host too | Simulated clocks began 415 µs apart, and not 88. Taken out |
| Send second copies after all the first | Never measured alone. It changed the simulator's draws, and `one-percent-loss` then missed 3 cycles of 40,000, where its limit allows none. Taken out |
| Keep every core busy with an idle loop | At 400, 391,000 unserved per million against 151,000 and 6,100 in the runs before it. The hypervisor then withheld from every machine |
| No real-time priority; or only six cores for Tidal | The tunnel's wait for a core fell from 0.55 s a second to 0.07; 0.2. Round trips stayed over 9 ms, and 1,000 did not start |

1,000 replicas keep about five of a host's eight cores busy, and the hypervisor took about one more. The tunnel's round trip was then
25 to 50 ms, against 2 ms between two plants. No cycle of 10 ms works over that. We did not try more hosts again.

The wait exposed a bug in moves, in seeds 264 and 1424. A host that had just lost its seat sent a last heartbeat as a healthy
member, and that counted as a learner's. Its replica was ordered back while it had no state. Such a heartbeat no longer counts.

### Copies for a unit that is down to two

These raised a host's traffic at 400 turbines from 10,000 datagrams a second to 15,000, just when both hosts that are left must be
on time. In one run each, with under half a core withheld:

| One host dead | A pair arrives: median, p99, ms | Unserved per million |
|---|---|---|
| as before | 4.5; 8.75 | 6,137 |
| no copies, and stations read their votes 1.5 ms ahead (`278c8523`) | 3.5; 6.5 | 7 |

On a fast network the copies cost no cycle, and hide the first loss. So they stay, but stop for 30 s after a late ballot, unless a
frame is lost too. That risks one cycle in 3,000 at worst, and only where lateness has just cost as much. Reading ahead gained
a quarter of a millisecond with all alive, for one more wake of each station, and is left out.

### Before and after, in turn, with one host dead

Unserved cycles are per million, from `commands.csv`, for 10 s after the kill. Latched stops are `tidal check`'s, for the whole run.

| | Unserved | Median | Latched stops | Withheld |
|---|---|---|---|---|
| **400:** skeleton | 57,912; 250; 1,232; 0; 62,728; 317,940 | 29,572 | | 1.5; 0.2; 0.1; 0.1; 1.1; 3.3 |
| before | 18,314; 261,510; 96,275; 28,580; 999,922; 667,022 | 178,892 | 0; 272; 0; 63; 434; 990 | 0.7; 1.5; 0.7; 1.1; 8.5; 4.0 |
| after | 284,950; 600; 8,232; 78,740; 990,697; 87,879 | 83,310 | 145; 0; 0; 194; 908; 72 | 1.9; 0.1; 0.4; 0.5; 6.3; 1.0 |
| **600:** after | 28,329 | | 0 | 0.6 |
| **800:** skeleton | –; 176,550; 44,312; 41,485 | 44,312 | | –; 3.2; 1.7; 1.2 |
| before | –; did not start, three times | | | –; 3.1; 4.0; 8.5 |
| after | 76,726; 997,860; 14,885; 999,082 | | 0; 214; 800; 157 | 1.2; 2.6; 0.7; 8.3 |
| **1,000:** skeleton | 208,965 | | | 3.0 |
| after | did not start, three times | | | 4.3; 4.4; 11.8 |

Less was withheld from the runs after than from those before, so **the table does not show a gain at 400**. Only the traffic does.
The third run of 800 served nothing until we killed its starved host. `tidal check` passed every run at 400, and those of 600 and 800
that served. The outside judge passed all that it had a record for, which leaves out those over 90% unserved.

One source of extra work is left. While a host was starved, a sound one sent up to 320 Mbit/s instead of 90. We did not find out
which frames those were. Checkpoints for replicas that keep falling off the log are the suspect.
