# Running 1,200 controllers as real processes

Each controller is a process that must start in milliseconds, stay small, lose no record when it is killed, and die with
its supervisor. All figures are from 400 turbines on 40 hosts on a shared 32-core VM, in runs of 2 to 6 s. They are
single runs unless two are given.

## What was chosen

- **The supervisor plans; children get launch arguments.** A child gets its part of the schedule, with only its own link
  keys, in memory that only the two share. It links no parser.
- **Records go through a ring in the supervisor's memory**, before the datagrams that follow from them leave. A buffer
  in the child would lose the last cycles of a killed leader, which are the ones that the checker needs most. Draining
  1,600 rings takes 0.06 of a core.
- **One sleeping thread for each child.** The kernel's parent-death signal follows the thread that started the child,
  not the process. A thread that starts one child and waits for it makes that right by construction, starts children in
  parallel, and needs no event loop.
- **Ports and folders are tried before anything starts**, so a mistake gives one message.

## A set of processes that changes

Spares and growth start and end processes while the rest run, and give running ones new links.

| Question | Chosen | Set aside |
|---|---|---|
| How a new plan reaches a process | The memory that carried new keys now holds all the launch arguments, so keys, plans and restarts are one mechanism. A cycle's thread copies its node config from there under a sequence lock. | A pipe, which fills while its reader is paused. Unpacking on another thread, which in a controller may be stuck on its disk. |
| Where a spare's monitor runs | A thread of the supervisor, which it must tell what to run anyway. | A fifth program, and a channel back. Drills would have killed it for real; now they simulate that. |
| Cores | Each replica has its two cores from the start, on whichever host it runs. Nothing is planned at a takeover, and a reload only adds new nodes. | Planning again at each change, which would move replicas that are serving. The price: an array that has grown a lot under `tidal up` is crowded until it restarts. |
| Folders | `turbine-7-seat-0` on the replica's first host, and `turbine-7-seat-0-host-40` on any other. | The host in every name, which would strand the setpoints of existing sites. |

Only a spare deletes a folder, when its monitor gives the replica up. At first, a monitor that had just started gave a
replica that it found on its disk two seconds to show that it was still assigned there. A slow start after a power cut
would then have deleted a disk that the unit needed. It now waits until it has heard that replica.

A link's key depends on both hosts, so a peer with another plan may have none of the caller's links. The peer probe
would have blamed the keys. The peer now says that it lacks the link, and the caller tries its next.

`tidal drill` under 200 setpoints a second, on the shared 32-core VM. No run missed a cycle or lost a setpoint.

| Scenario | Replicas moved | Result |
|---|---|---|
| `spare-takes-over` | 30, and back | reintegrated 230 and 210 ms after the spare was due |
| `second-host-dies` | 400 | 510 and 520 ms; starts are spaced by 1 ms |
| `growth` | none to grow, 30 to retire a host | each stage in 0.7 s or less, in four runs |

The first two runs of `growth` failed, each on one refused setpoint. We guessed that an operator had turned to a new
turbine before it ran, and made the drill wait as `tidal grow` does. That was not it. A client knew the array's size
from an answer up to two seconds old, and refused the turbine by itself. It now asks again first.

## Static linking

| Controller | Cores, all 1,200 | PSS each | A host's 30 started (median, last) |
|---|---|---|---|
| shared libraries | 8.4, 8.7 | 374 KiB | 11 ms, 15 ms |
| static | 7.2 | 200 KiB | 4 ms, 6 ms |

We expected static linking to matter for memory. Both are far under 2 MiB; the gains that count are in starting and in
CPU. These runs had no gateways. The program was then made position-independent and to lock its code in memory; under
operator load it took 259 KiB and about 9 cores.

That was over twice what the bare skeleton needs; [cpu.md](cpu.md) has what came of trying to lower it. The VM has no
hardware counters, so all profiles are sampled by a timer. Our first profile showed only 3.4 cores: it sampled at 1,000
Hz, in step with the 1 ms slots. 1,777 Hz showed them all.

## Dividing the cores

Killing all 400 leaders four times, under operator load, two runs each:

| Replicas, turbines, housekeeping | Missed per leader fault | Rejoin, p99 | Setpoint answered, p99 |
|---|---|---|---|
| 18, 6, 8 | 0.202, 0.378 (a machine stall) | 177, 158 ms | 87, 137 ms |
| 24, 4, 4 | 0.202, 0.202 | 253, 297 ms | 177, 228 ms |

We had guessed that replicas needed more room for 400 takeovers at once. It bought no cycle, and starting processes and
syncing disks on half as many cores was slower. The first division stayed, until
[takeover-under-load.md](takeover-under-load.md) gave the replicas 22 cores.

## Two holes in a two-slot store

A replica's file has two slots, which it writes in turn, so that a torn write leaves the other intact. Two holes in that
scheme were found by reading, and each now has a test.

- A process killed between write and sync leaves its newest slot in the page cache only. The next incarnation would take
  that slot for safe and overwrite the other, and a power cut could then lose both. So an incarnation syncs what it
  found before its first write.
- If a read fails at start, numbering begins again at one, and the old value outranks the new when the disk recovers. So
  the first save also blanks the slot that could not be read.

A start does wait for its one read. Starting blank after a timeout would let three slow disks cold-start a unit with
default setpoints.

## What the machine does to us

In one run of `tidal up`, every core crawled for over 80 ms. Some samples still left on time and got no answer, so 138
turbines stopped safely, as they should. Priority inside a VM does not help against its host. The cause was not found.

## A lower priority while starting

One drill of 400 restarts broke P7: four units missed one cycle, and the stall detector saw no stall. All four had a
replica on the same core. Either that core ran slowly, or a new process held it while faulting its pages in, at the same
priority as its neighbours. We could not tell which. The second we can rule out, so a controller now runs one priority
lower until its clock is synchronized. Nine more runs of the old code and nine of the new all passed, so the fix is not
shown.

It happened again, and worse: 36 turbines stopped as the 400 restarts began, which broke P4 and P7. This time we kept
the records. Every one of the 36 had a surviving replica on the same core. Wakes that follow each other on that core are
usually 20 to 45 µs apart. For 185 ms they were 127 µs apart at the median, and often 300, so its replicas fell an
entire cycle behind. No process held the core, and the stall detector, which outranks them all, was never 2 ms late. So
**the core itself ran several times slower**, and the lower priority was a wrong guess. We do not know why; both cases
were on the Intel VM, and none on the EPYC ones.

A slow replica beside a dead one is two failures, so the stops were right. The drill fails all the same, since its stall
detector cannot see slowness. We added no excuse, which would hide our own overloads too. Replicas now
[leave such a core](slow-cores.md).
