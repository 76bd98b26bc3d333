# Fuzzing, and the same bits from every build

## The problem

Random bytes never pass the authentication tag, so a plain fuzzer tests twenty lines of the endpoint and nothing behind
them. Yet the frame to fear is an authentic one from a peer with a bug: if it crashes one replica, it crashes all three.

So frames have two fuzzers, both on a copy of a running unit and its gateway. The **outsider** has a recording of the
traffic and no key; nothing it sends may be delivered, and the unit's next cycle must be the same as without it. The
**insider** has every key. Its input is a list of moves: forge a frame, wait, mute a node, restart one. Hashes,
signatures and checksums are recomputed for it. Seeds are made at each start from real traffic and from the repository's
own files, so none goes out of date.

## What was found

| Where | What | Fix |
|---|---|---|
| clock | Peers that claim times decades apart overflowed the average's sum | Clamp what is summed |
| turbine, replica | A disk with a good checksum and an absurd cycle overflowed the first guess of the time | Such a cycle counts as none |
| checker | An absurd cycle in a record overflowed | Cycles and times are checked as evidence comes in |
| checker | Samples out of order, which break P1, failed an assertion in Boost | An empty run intersects nothing |
| run.json | `1e120` where an integer belongs was cast unchecked | Refused |

Each has a test in `tests/fuzz/findings`. Nothing was found in the codec, the endpoint, agreement, the gateway, HTTP,
the config or scenarios.

**The fuzzer did not find the clock's overflow; reading did.** It takes a restart and several cycles of agreeing lies,
and minutes of fuzzing on several cores never got there, even from a seed that was nearly right. That sequence is a seed
now. The replica's disk was also found by reading, after the fuzzer found the turbine's. The insider manages only about
250 inputs a second, since each plays up to 25 cycles of five nodes, so it is the target that would gain most from long
runs.

A wrong guess: that a replayed frame leaves the count of delivered frames the same a cycle later. It can cause a
challenge, by design, and that is delivered to the peer. So the outsider compares what the nodes log: every sample,
decision and verdict.

## The campaign

`scripts/fuzz 42 TARGET...` in several rounds, under ASan and UBSan, after those fixes. No failure.

| Target | Core-seconds | Inputs | Frames |
|---|---|---|---|
| outsider | 1,260 | 3,329,821 | 101,393,452 |
| insider | 462 | 125,055 | 833,026 |
| codec | 42 | 4,841,994 | 4,841,994 |
| store | 42 | 772,341 | |
| scenario | 42 | 536,961 | |
| record_file | 42 | 390,802 | |
| http | 42 | 273,627 | |
| config | 42 | 64,283 | |
| checker | 42 | 39,062 | |

Nearly all of the hundred million stop at the header, the tag or the replay window, as they should. With the tag
ignored, or the replay window, the outsider fails within its short run in `make test`. `http` starts at the routes: the
parsing of HTTP itself was not fuzzed here, which hid [ACCESS-1](bugs/access-1.md). Now
`tests/gateway/hostile_input_test.cpp` does that, through a socket.

## The same bits

`scripts/compare-builds` runs one unit for 80 s, with a stall or a restart and a new setpoint each second, and compares
a hash of everything logged. It is the same from g++ at -O0 and -O2, and from clang++ at -O0, -O1 with sanitizers, and
-O3 for the native processor. The three extra builds compile only the core, which is why this uses a small rig and not
the simulator: about 110 core-seconds in all. The simulator's traces are compared between the two full builds.

It can fail: with `-ffp-contract=fast`, 60 of its 80 lines differ. Only x86-64 has been tried.
