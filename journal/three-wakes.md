# Three wakes in a cycle, and a fourth after trouble

**Problem.** A cycle took four wakes and four hops: sample, proposal, vote, command. Wakes are
[where the CPU goes](cpu.md). The leader's second wake only sent a command of which each follower had already sent the
turbine a signed copy, the *backup command*.

So that copy is now the ordinary command, and the separate backup path is gone. It carries the leader's signature and
comes from a follower, so the actuator sees a majority for itself, after three hops. What is left to decide is whether
the leader still wakes for the votes. If it does, it can repeat a proposal or a command that was lost.
`steady_cycles_to_sleep` in `src/core/unit/leader.cpp` chooses.

## Options

These are real drills of 10 s at horizon 0, on a 32-core AMD EPYC VM: `tidal drill` on `scenarios/calm.toml`, and on
`scenarios/lossy-links.toml` without its jitter. Both have 400 turbines and 40 operators. The four builds took turns,
for four rounds in steady state and three with loss. Steady-state figures are medians of the last three rounds;
[the first met a burst of stalls](#the-bad-round). Here is [every run](../bench/results/three-wakes.csv).

| The leader wakes for the votes | Old cycle (8ea6546) | Never (82bfe9e) | **For 50 cycles after trouble** (81e517c) | Always (2c17963) |
|---|---|---|---|---|
| Steady state: controller cores (range) | 8.49 (8.32 to 8.62) | 7.66 (7.64 to 7.98) | 7.95 (7.88 to 7.96) | 8.96 (8.87 to 9.31) |
| … datagrams per turbine-cycle | 12.8 | 12.8 | 12.8 | 13.8 |
| … PSS per controller, KiB | 283 | 284 | 284 | 284 |
| … command at the turbine, ms into the cycle: median; p99 | 3.8; 4.1 | 2.5; 2.8 | 2.4; 2.8 | 2.5; 2.8 |
| … setpoint acknowledged; in effect, p99, ms | 17.7; 44.4 | 17.4; 43.5 | 17.0; 43.1 | 18.1; 43.8 |
| … unserved cycles | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| … `steal_s` | 3.8, 0.5, 6.9 | 0.8, 0.3, 2.0 | 3.2, 0.7, 0.7 | 4.4, 0.7, 8.2 |
| 1% loss: unserved cycles of 400,000 | 316,167, 5, 3 | 99, 112, 102 | 182, 4, 8 | 2, 4, 5 |
| … controller cores | 14.95, 8.44, 8.44 | 8.17, 8.20, 8.17 | 9.67, 9.36, 8.86 | 8.87, 9.31, 8.95 |
| … `steal_s` | 129.8, 0.3, 0.8 | 2.7, 0.8, 5.1 | 11.0, 3.2, 0.2 | 0.5, 1.2, 0.8 |
| 1% loss, simulated: cycles without a command, per million | | 275 | 10 | 5 |

The time of a command is `CommandRecord::arrival` in the plant's records. The three new builds had a first version of
the checker for this cycle.

We chose the third. In steady state it takes 6% less CPU than the old cycle and 11% less than a leader that always
wakes. Under loss it misses a tenth or less of what a leader that never wakes does, but for one run in which cores
stalled. We tried no value between 0 and 50, or just above.

It has two prices. Under loss the leader nearly always wakes, and the cycle then takes 5 to 11% more CPU than the old
one, and misses no less. And at horizon 0, if a follower dies and the other's proposal is lost in the same steady-state
cycle, that cycle is missed.

We had guessed that the new cycle would save 20 to 30% of the CPU. Even the leader that never wakes saves only 10%, and
sends as many datagrams as before.

On paper only: drop the signatures, and have the actuator match two plain copies. With one replica dead, that would miss
about 2% of cycles at 1% loss.

## The bad round

In the first round the hypervisor withheld up to 130 s of CPU from a drill of 10 s. That latched 400 turbines on the old
cycle, and 390 on the new one at 116 s; at 29 s, 81 stops were released and one latched. The checker counted 7, 1 and 2
breaches of P4 in those runs, and none of another promise. Between the last two, a steady-state run of the chosen cycle
had 391 turbines latched from the very start of its window, in which cores then hardly stalled. We suppose that the
burst struck while the array was starting. The records were not kept, so we have not shown it.

## Slow links

We had blamed the four hops for the failures on slow links. The cause was that leaders kept changing. A follower whose
proposal is late sends a Prepare, and withdraws it when the proposal comes. The leader has meanwhile promised, so nobody
leads the next cycle.

Now a leader that has proposed answers a Prepare with its proposal again, unless the Prepare's sender is bound to a
higher epoch (`Leader::repeat_proposal`). These runs are simulated: 20 turbines on 4 hosts for 20 s, with
`delay_us = 1000`, `jitter_us = 1500` and `clock_bound_us = 2000`.

| All alive; one host dead | Changes of leader | Empty cycles per million |
|---|---|---|
| The old cycle (de00389) | 10,870; 10,033 | 44,965; 94,639 |
| Three hops alone | 10,113; 9,538 | 41,262; 67,952 |
| **… and the proposal repeated** | 599; 215 | 2,278; 9,539 |
| … at horizon 3 | | 0; 4,081 |

The remaining misses come from unsynchronized clocks. They also make every design fail at a delay of 1,200 µs and a
jitter of 3,000, with 70 to 90% of cycles empty.

Our first idea was to promise nothing while the actuator's feedback shows that the leader is obeyed. We did not build
it. With one replica dead it would miss every cycle whose proposal is lost, and it resumes promising just when the links
are worst.

## Fewer datagrams

The three wakes still sent 12.8 datagrams a turbine-cycle, and each costs about 3% of the controllers' CPU. Seven serve
the cycle: three samples, two proposals and two commands. One command could go, but then a follower's death would cost a
cycle. The rest mostly say that nothing has changed.

A follower's command shows that it accepted the proposal, so the turbine can tell the leader: each sample now says which
followers relayed the last command. A leader that is going to sleep marks its proposal *steady*. Votes then go out only
with news, or now and then so that clocks can be read.

| Per turbine-cycle, in steady state | Before | Now |
|---|---|---|
| Samples, proposals and commands | 7 | 7 |
| The leader's own command (every cycle if there are deputies) | 1 | 0.5 |
| Votes to the leader | 2 | 0.5 |
| Votes to the other follower | 1 | 0.25 |
| Time frames to distant units | 1.2 | 1 |
| Reports to two gateways | 0.6 | 0.6 |
| Measured, with 40 operators | 12.83 | 9.92 |

In two rounds of `tidal drill scenarios/calm.toml --duration 5`, in turn, controllers took 4.19 and 4.15 cores before,
and 3.85 and 3.69 after. Skew in a unit stayed at 15 µs. In the simulator, whose network has more jitter, it rose from
25 to 33 µs.

**A wrong guess.** We thought that a follower which hears its leader and its turbine in every cycle would still notice
its own clock jumping. But a round trip that began before the jump only looks slow, and the next one now began up to
four cycles later. Seed 2191 stayed synchronized for five cycles, where P5 allows three. So a replica now leaves out no
frame while any round trip in its unit fails to confirm its clock. That also keeps a unit on a jittery network talking,
which is where it needs the readings.

**The price.** If only the link from a follower to its leader fails, the leader notices after five cycles and not two.
The turbine is served meanwhile.
