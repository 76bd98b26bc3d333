# A simulator that can stop between two sends

**Problem.** The bugs that matter need two or three faults within a few hundred microseconds. A drill tries a handful of
such timings a minute, and cannot replay one.

**Choices.**

- *Time passes inside a wake.* A process's wake is four steps: read the socket, advance, seal, send. If a wake were one
  event, no kill could leave a proposal with one follower and not the other, and no pause could hold a sealed command.
  It costs about two more events for each frame.
- *A seed generates a scenario, not a stream of faults.* A failure can then be written out as TOML, cut down, and run as
  a drill. A test checks that the file replays the same records.
- *Swarm testing.* Each seed uses at most five kinds of fault, in bursts. Drawing evenly from all was not tried.

**Speed** at first, on one core of a shared machine, with the check: one unit runs 600 s in 1.6 s. A campaign does about
18 seeds a second, each some 34 unit-seconds. 400 turbines run 8 s in 23 s, and 4,000 run 2 s in 151 s and 1.6 GB. The
cost per unit grew with the array: see [below](#twice-as-fast-not-three-times).

**Same result everywhere.** The full traces of eight seeds were identical under g++ -O2 and under clang++ -O1 with
sanitizers.

## Twice as fast, not three times

**Problem.** Two minutes of 4,000 turbines took over an hour. The aim was a third of that, on one core. **It was
missed:** the gain is 1.8 to 2.4 times.

All figures are CPU seconds, user and system, on a 32-core virtual machine that others kept at a load of 20 to 60.
Identical runs differ by a tenth or more. The scenario is `scenarios/calm.toml` with another size and length, run by
`tidal sim FILE --out DIR`. Each run also simulates 1.5 s of cold start. There were two rounds at 4,000 turbines, and
both are given.

| | `de00389` | After | Ratio |
|---|---|---|---|
| 4,000 turbines, 1 s | 53, 60 | 28, 25 | 1.9, 2.4 |
| 4,000 turbines, 4 s | 153, 163 | 83, 75 | 1.8, 2.2 |
| so each further second | 33, 34 | 18, 17 | 1.8, 2.1 |
| peak memory of the 4 s, GB | 2.9 | 3.3 | |
| 400 turbines, 4 s | 8.2 | 5.0 | 1.6 |
| 400 turbines, 1 s, in billions of instructions (cachegrind) | 10.7 | 8.8 | 1.2 |
| `tidal campaign --seeds 1..200 --jobs 1` | 15.8 | 15.1 | 1.05 |

The protocol has changed since `de00389`, and so has what a seed draws. With the same protocol on both sides
(`4edc042`), the 4 s fell from 153 to 83, that campaign from 18.1 to 15.1, and its first ten seeds from 7.1 to 5.3
billion instructions. The 107 runs of seeds 1 to 100 wrote the same record files, byte for byte, and so did the runs of
400 and 4,000 turbines.

**The profile** (`perf record`, 4,000 turbines, 1 s) showed no scan that grows with the array. The time went on cache
misses. A tenth of the units share each phase, so hundreds of processes wake together, and each step goes to another
one's memory. Finding the receiver in a `std::map` and copying the datagram took 18%, the event queue's heap 15%,
closures and sockets 14%, and `malloc` 5%.

| Change, each on top of the last | 4,000 turbines, 1 s |
|---|---|
| none | 64 |
| a timing wheel; no closure for a step or a datagram; packets used again; sockets in a table | 39 |
| huge pages | 31, of which 4 went on first touching them |
| two wheels; nodes kept apart from their shells; each step's memory prefetched | 25 to 33; without the prefetching, 3 to 12% more |
| *not kept:* slots a quarter as long, or prefetching further ahead or more | no gain above the noise |
| *not kept:* link-time optimization | 28 beside 32, and nothing for a campaign |
| *not kept:* prefetching an endpoint's links, from a guess at their address | 27 beside 29 |
| *not kept:* an entire wake as one event | 24 beside 33, but no fault could then fall between two sends |

**Wrong guesses.** We expected a wake to be cold only in its first step, so that prefetching there would hide most
misses. It gained nothing: a burst of wakes outgrows the cache, and a replica is cold again a few microseconds later.
Prefetching at every step then stalled on the prefetches themselves. And we took the cost for nearly all memory, but a
turbine-cycle is 90,000 to 120,000 instructions, a fifth of them SipHash. Even at the cost per turbine that 400 have,
the gain would be little over three.

**What is left** of the run of 1 s: the replicas, turbines and gateways 31%, their endpoints 18% (mostly misses on the
links), SipHash 10%, the simulator's shells 14% and its event queue 5%, the kernel 15% (mostly at the start), writing
the records and drawing from them 4%, and the check 3%. So more must come from the protocol: fewer datagrams, and a
replica smaller than 87 KB. Threads were not tried. Units can affect each other within 30 us, and all draw from one
stream of random numbers.

## What it found

| Seeds | Where | What |
|---|---|---|
| 181, 186, 279 | gateway | After two clocks of a unit jump, the unit can be seconds off the array for an hour. A curtailment had one expiry for all turbines, so that unit refused every one. Each turbine now has its own. |
| 5023, 5075, 5517 | clock | An oscillator 5% off stepped, was synchronized at once, and was 500 us off before its next reading, over and over. A clock now stays unsynchronized for two cycles after a step. |
| 1571, 1990 | simulator | It set a node's timer after its sends, and the real shell does so before. A clock stepped back in between put the node to sleep for the length of the step. It looked like a bug of the clock until the two shells were compared. |
| every seed | checker | The proposer of a cold start proposes before it is admitted. |
| 5014, 5045 | checker | A pause that waits for a command was taken to have begun, though a follower never sends one. |
| 3421759335312591, 3421759335316137, 3421759335361759, 3421759335407548 | checker | Such a pause also keeps down a replica that a kill or a plain pause has halted. The checker counted that replica as back 2 s after the other fault, though it had not run since. |
| 5122, 5336 | checker | Two disks destroyed together can lose a setpoint. P3 promises one at a time. |
| 5220 | checker | A cold start dropped an unsaved request, and its retry was called a second application. |
| 5182, 5896, 6924, 12247, 21928 | checker | When a turbine's clock jumps, its cycle numbers are no guide to true time. |
| 3421759335345079, 3421759335360665 | checker | A replica became synchronized and then commanded, in a cycle during which the turbine's clock went back. The command was dated before its own cycle, when the replica was still unsynchronized. It is now dated by when the turbine read it. |
| 3421759335362637 | checker | An unsynchronized replica took over, and in the same wake heard a delayed vote for the cycle before. Its record of that decision was taken for a vote of its own. |
| 3421759335362227, 3421759335367168, 3421759335405044 | clock | With one replica dead, a good follower stood 80 to 90 us from its turbine. Trips of up to 177 us, above the 150 configured, used up the rest of the bound, so it was unsynchronized for a cycle and the unit missed it. The offset gain went from 0.1 to 0.2. With a zone dead, 60 units' skew fell from 75 to 49 us, and their misses from 2 to 0. |

Three campaigns of 70,000 to 108,000 fresh seeds then failed 14, 4 and 4. Besides the checker's share:

| Seeds | Where | What |
|---|---|---|
| 3421759335315429 and three more | turbine | A restarted plant used cycle numbers again. See the lease in [time.md](time.md). |
| 3421759335352008 | unit | A replica restarted while cut off from the leader alone, and was not admitted for as long as the cut lasted. That leader now stands down. |
| 309625 | turbine | It had started from its ceiling, then followed its replicas back by an hour, and waited. |
| 1696208653389420, 1696208653448570 | clock | A replica counted as synchronized on readings of two peers that had since stepped. Readings of an unsynchronized peer now count only beside the turbine's, and are dropped when it becomes synchronized. |

Most failures were the checker's. None was a disagreement or a wrong command.

## What it did not reach

Six branches were never reached, and [hid three bugs](rare-branches.md).

The simulator gives each process a core of its own. So it could not show survivors duelling for the lead when 400
takeovers overload a machine. A drill found that.

## The last two seeds

A fourth campaign, `tidal campaign --seeds 3324721166811136..3324721166919135`, ran 1,021 unit-hours and failed 2 of
108,000 seeds, both on P4. In the first, a clock had jumped to before cycle zero and its replica slept until time caught
up. In the second, 3324721166823265, a turbine [stepped away from its one good replica](time.md#a-step-too-many).

## Two more

Later campaigns failed one seed in 40,000 and one in 50,000, each on P4. In both, two replicas really were out of
action, and the checker counted one.

- 3204513426048064: a replica stayed halted for 2.6 s, by one deferred pause after another.
- 3497134637720090: a replica restarted while the plant was paused for 3 s. With no cycle it could not be admitted, and
  its 2 s of grace ran out. The leader then failed in the very first cycle.

The first rule was changed for its own case, and someone else checked the change. For the second we let the grace run on
to the turbine's sixth sample (`d53d42c`), and then took that back: it was a looser limit, made to pass a failing seed.
The fault was the protocol's, and is [fixed there](agreement.md#either-member-can-attest-to-an-admission).

A third, 2256835998691943, was P7's: the checker did not see that a replica had taken part in an admission, because all
it did was propose the last leader's value again.

## The latest campaigns

Each is of fresh seeds, run in six or eight equal parts, and every failure was fixed before the next.

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| `8d75983` | 439318855741499 | 108,000 | 1: a unit that was behind [waited for the array's start cycle](orders.md) |
| `a1d7fce` | 2046022013354101 | 108,000 | 1: [a reading kept too long](time.md#a-replica-that-cannot-hear-its-turbine) |
| `e7cf542` | 1743261231093420 | 216,000 | 3: two [clocks only just out](time.md#just-outside-the-bound), and [the checker](checker.md#a-save-that-outlasts-its-fault) |
| `ab18272` | 729726492978285 | 216,000 | 0 |
| `4b183c3` | 240336886751623 | 216,000 | 0 |
| `0e4b1f0` | 668931379313136 | 216,000 | 1: [a replayed frame](links.md#a-replay-that-was-not-a-repeat) |
| `0ac1ab4` | 1690991557919797 | 432,000 | 1: [a member left behind](rare-branches.md) |
| `c73fd4a` | 1711890646271814 | 216,000 | 2: [a small jump of a clock](time.md#just-outside-the-bound), and [the checker](checker.md#the-earlier-of-two-starts) |
| `9b7f979` | 720767111800599 | 216,000 | 0 |
| `03ca2e5` | 504599385705400 | 320,000 | 3: two [silent clocks](time.md#clocks-that-are-no-longer-heard), and [a forced cold start](rare-branches.md) |
| a draft of their fixes | 6120938475610001 | 240,000 | 0 |
| `b02e645` | 2873410956620001 | 320,000 | 0 |
| **`8bcf439`** | 7719203845510001 | **320,000** | **0**, in 3,245 unit-hours |
| `8bcf439` again | 4402917736150001 | 420,000 | 0 |

    tidal campaign --seeds 7719203845510001..7719203845830000

**A clean campaign does not mean that no seed fails.** Three were clean before, and later ones each found something.
Each failure in the table cost service or left a clock wrongly believing that it was synchronized, under several faults
at once; none was a wrong command, a disagreement or a lost setpoint.

Seeds of those 320,000 that reached the rarest branches: an overspeed trip 17, standing down for a joiner 317, a void
promise 9,647, a command refused by the latch 14,769, a joiner's promise 14,959, a takeover in the third takeover slot
17,219, a cold start blocked by lost setpoints 17,424, an eviction 17,595, a frame withheld while unsynchronized 19,426.
The campaign prints the rest. [Three cannot be reached](rare-branches.md#three-cannot).
