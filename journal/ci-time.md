# The time that `make test` takes

It took 27 to 39 minutes on 32 cores, in thirteen steps that never overlapped and printed no times.

| Tried | Result |
|---|---|
| Precompiled headers for the standard library, Boost, JSON and GoogleTest | nothing: 10.8 s of CPU for a gateway source without, and 10.4 to 11.1 with. The core's sources got slower |
| Compiling at `-O0` or `-O1` | 11.2 s to 10.0 for that source. We had guessed at the optimizer, but 9.1 s were the front end's |
| Counting a struct's fields ourselves | 9.1 s of parsing to 6.9, for that source. Boost.PFR 1.81 begins its search at one field for each bit, so 33,856 for a proposal, and every source that includes the frames paid for that. Kept |
| Running all steps that need no real time at once, with the linters and planted bugs at low priority | kept |

These are single runs on a loaded machine, in CPU time.

## A second look, at 27.5 minutes

The real-time step took 562 s. All else kept 32 cores busy for 18 minutes, so only less work could shorten it: clang-tidy had
9,800 s of CPU, and the sanitized tests 7,000. These too are single samples, in CPU time.

| Tried | Result |
|---|---|
| Looking for clang-tidy's costly checks | there are none. The dearest takes 6%, and each spends its time in the libraries' headers |
| A plugin that keeps the checks out of those, `scripts/tidy_scope.cpp` | 18.4 s to 10.7 and 44.9 to 27.3 for two sources, and 43.9 to 15.0 and 15.6 to 5.6 for two tests. With more checks turned on, four files gave the same 1,339 findings, and one written to be bad gave the same 38. Kept. The rest is parsing and the analyzer, whose depth we left alone |
| Its first two versions | one lost a finding of the 38, which compares our declarations with the libraries' classes. The next gave up on any file with an unused forward declaration, and so saved nothing on our sample |
| Huge pages for clang-tidy's heap | 28.7 s to 25.1. Kept. For g++ the gain was within the noise |
| Sanitized tests without libFuzzer's instrumentation | `print_history` takes 2.6 s, against 4.8. The fuzzers then need a build of their own, of 242 sources, which should take back over half of the gain. Kept, since the slowest tests also get further from their time limit |
| Linking the 401 planted bugs with gold or lld | 0.9 s to 0.3 each, or 8 s of the whole run. Not worth another tool |
| Trying first the seed that last caught a planted bug | two of three that we sampled spent 14 and 32 s on the seeds before it. Kept |
| The long real-time scripts first | by their lengths, the last ones left lanes idle for some 20 s. Kept |
| Eight lanes of four cores for the light real-time tests | would save about 85 s. Not done: with fewer than five cores an array is laid out differently, and twice as many tests would share one disk |

## A third look, at 22 minutes

These are samples in CPU time, from a machine with three times as much work as cores. `make test` was not timed with them.

| Tried | Result |
|---|---|
| Asking clang's `-ftime-trace` what our own headers cost | one inline function, `hash_of` for a `GroundState`, instantiated the state's whole encoder in every source that includes the frames. Few of those call it |
| That function in a source of its own | g++ parses three sources in 1.4, 2.1 and 9.2 s, against 2.2, 3.0 and 10.6, and clang gains about as much (means of two). Every build, clang-tidy and most planted bugs gain. Kept |
| Timing the steps of 18 planted bugs | compiling took 156 s, linking 18 s, and running with and without the bug 13 s |
| Linking those with gold, after all | 18 s to 7. It comes with binutils, so it is no new tool. Kept |
| Compiling them at `-O0` | 3 to 21% of three sources' time. Not kept: their runs would be slower |
| A precompiled header for each source with many planted bugs | 40 to 52% of each compilation, after one that takes up to two thirds longer. Not kept: dozens of them would be written to the disk on which tests wait for syncs |
| A precompiled header of the libraries for clang-tidy | 11.6 s to 11.1, and 34.8 to 48.0. Not kept |
| Leaving out the analyzer's checks for other systems, such as macOS | a tenth of those two sources' time. Not kept, as it drops checks. The whole analyzer took 56 to 83% of three sources' time |
| Profiling 45 s of the sanitized tests of laws | a quarter is the sanitizer's checks of copied memory, and no function of ours has 5%. Nothing to take |

## A fourth look: keeping what has not changed

A run took 41 minutes, and a second checkout gained nothing from the first. These are single runs on 32 cores.

| Tried | Result |
|---|---|
| ccache with a base folder, and `-fdebug-prefix-map`, so that no object names its checkout | Checkouts share their objects. A cold build of the programs takes 216 s. Kept |
| Passing over a source whose text, headers and settings clang-tidy has passed before | 13 s to 0.4 for one source. Kept |
| The same cache for planted bugs and for the last release's build | Kept. With cold caches and a busy machine, they took 847 and 433 s |
| `make suite`, which builds and runs one folder of tests | After a comment was added to one source, `clock` took 3 s and `gateway`, which has the most tests, 27 s. Kept |

A change to a header that most of the core includes still costs about 100 minutes of CPU.
