# What a controller's CPU goes on

The target is 1.75 times the CPU of the bare skeleton. At 400 turbines the controllers took about 9.3
cores and the skeleton 3.85. We won a tenth at most. The target is met on one machine and not on another.

The profile is flat, and its hottest instructions are the first touch of each private page after a
wake: up to 2 µs each in a VM, presumably for nested page walks. A wake touches about twenty. So the
plan was to touch fewer. **That was mostly a wrong guess.**

## Linking

At 120 turbines on 12 cores of an Intel VM, two runs each: static PIE took 3.39 and 3.41 cores; not
position-independent, 2.86 and 2.89; PIE with link-time optimization and unused sections dropped, 2.72
and 2.89; both together, 2.96 and 2.73. So the controller is optimized as a whole and stays PIE.

## Everything else

`tidal drill scenarios/calm.toml --duration 2`: 400 turbines under operator load, on an idle 32-core
AMD EPYC VM. Six runs each, in shuffled order; only the controller differed.

| Controller | Cores: median (range) | Kept |
|---|---|---|
| as it was | 9.08 (8.62 to 9.67) | |
| optimized as a whole; the rows below all are | 8.63 (8.27 to 9.04) | yes |
| dense: an outbox of packed bytes, cold members last, a small inbox, copies of used elements only | 8.89 (8.54 to 9.45) | no |
| dense, with stack, heap and thread-local data in one region | 8.57 (8.03 to 8.92) | no |
| the codec inlined throughout | 8.97 (8.58 to 9.57) | no |
| followers vote to each other only every third cycle | 8.15 (7.72 to 8.75) | every second |
| the last three, and datagrams without IP identifiers | 7.98 (7.43 to 8.18) | no |
| the skeleton | 5.01 (4.81 to 5.34) | |

Sending less paid; rearranging memory did not, so the code keeps its plain layout. The two followers
need each other's votes only to be ready for a takeover, and now take turns while all three replicas
are present. Every third cycle would leave a new leader thinking the other follower absent, so it is
every second, which saves three quarters as many datagrams. `tidal sweep` still misses nothing.

To cancel the machine's moods we also ran variants side by side in one array. Prefetching each hot page
on waking, raw system calls and a private descriptor table all came within 4% of no change. But two
copies of one program differed by 3%, so that method could show only that none of them is a large gain.

## Before and after

The same drill for 6 s, each run just after the skeleton's, on the AMD machine:

| Commit | Controllers, cores | Skeleton | Ratio |
|---|---|---|---|
| before, 885d582 | 9.05, 8.71, 9.88 | 4.07, 4.17, 4.77 | 2.22, 2.09, 2.07 |
| after, 23fc566 | 8.66, 9.52, 9.31 | 5.08, 5.66, 5.59 | 1.70, 1.68, 1.67 |

**The ratio fell mostly because the skeleton rose.** Between these commits the replicas were also given
22 cores instead of 18, for the sake of takeovers, and the skeleton uses the same cores. The likely
reason is that a core pays dearly for each wake from idle, and more cores idle more often: on each core
about one controller in seven costs over twice what the rest do, and there are ten slots to 67
controllers. We did not confirm it. By the first table, our own changes are worth a tenth at most.

On the shared Intel machine, with 22 cores for both and runs of 2 s, the ratio was 1.70, 1.97 and 1.85
before, and 1.68, 1.80 and 1.90 after: there the target is missed as often as not. The skeleton is also
an ordinary dynamically linked program; built like the controller, it might be a lower floor.

Killing all 400 leaders six times missed no cycle in any of the six runs, before or after.

A [later look](cost-of-a-cycle.md) priced each part of the cycle, and did keep the codec inlined.
