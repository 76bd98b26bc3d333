# When a gateway may say saved, refused or unknown

A gateway may die or stall with a request half sent, and the operator then asks another. Each of `saved` and `refused`
has to stay true whichever gateway says it, and gateways share nothing.

**An id alone is not enough.** The usual idempotency key is only an id. Here a unit keeps an id until 30 cycles past its
expiry, because its state must fit a datagram. A late retry that was given a fresh expiry would apply twice. The choices
were to remember ids in the gateway (no help through another), to keep them longer in the unit (no room), or to have the
client give both. It gives both, and an id without an expiry is a 400.

**Who may refuse.** A gateway that sees no majority has sent nothing, but cannot know that no other has. So it refuses
without asking the unit only if it made the id or the client says `first_attempt`. Once the client has asked a second
gateway, it reads such a refusal as unknown. "No majority" takes 40 cycles of unbroken reports saying so; otherwise the
first replica heard after a stall, if it were the failed one, would be believed.

**A wrong guess: one expiry for an array-wide request.** It was the median cycle plus 45, on the belief that units are
never far from array time. The simulator showed otherwise: with two clocks of a unit stepped, the unit keeps that time,
up to 2 s off, and slews back for an hour. All that while it would have lost every curtailment. Each turbine now has its
own expiry.

**One thread.** The status of 400 turbines is shared for 50 ms or until a setpoint changes, the UDP port is read each
millisecond, and array-wide requests leave 16 turbines at a time. A second thread for HTTP was the alternative. It was
not built, because one thread met the target.

One drill each, at 400 turbines on a shared 32-core VM, with 40 operators watching at 10 Hz and sending 200 setpoints a
second. Every promise held in each, and every view asked for was served.

| | Saved / refused / unknown | Answered, p99 | In effect, p99 | Cores, both gateways |
|---|---|---|---|---|
| steady state, 10 s | 1,985 / 0 / 0 | 24.5 ms | 42.9 ms | 0.28 |
| `gateway-loss.toml`, 12 s | 2,524 / 0 / 0 | 240 ms | 260 ms | 0.26 |
| `dispatch.toml` at 5 Hz, 8 s | 17,166 / 0 / 30 | 522 ms | 46.4 ms | 0.62 |

**Hedging.** The 240 ms was the client's timeout for a stalled or cut-off gateway: half a request's lifetime, after
which it dropped the attempt. A shorter timeout would drop good attempts behind a slow disk. Now the first attempt stays
open, a second joins it after three cycles, and the loser is cancelled. The same drill gave 45.1 ms to the answer and
65.2 ms to the effect, with none refused or unknown.

**Status went back in time.** A turbine was described by the replica last seen deciding. With two frozen, that was an
older report than the survivor's, and revision 222 became 219. The gateway now keeps the newest setpoints and sample
whichever replica reported them. A request is often acknowledged before it is in force, so the status shows the newest
revision decided, and answers carry it too.

**Dispatch waits for this machine's disk.** An array-wide limit is 1,200 saves at once, here on one virtual disk, and
ordinary setpoints queue behind them. Putting the run's folder in memory takes away the disk and nothing else. One drill
each of `dispatch.toml`, 6 s; ordinary setpoints, p99:

| | On the disk | In memory |
|---|---|---|
| 2 Hz, before hedging | 213 ms | 22.8 ms |
| 2 Hz | 106 ms (the machine also stalled in this run) | |
| 5 Hz | 101 ms | 26.8 ms |

None was refused or unknown, and the last turbine had each limit within 69 ms. One run each cannot tell hedging from
variation in the disk, so the fall from 213 and 522 ms is not claimed as a gain.

A bare program of threads that each write 4 KiB and call `fdatasync` at the same instant took 0.9 ms for one, 2.8 ms for
30 (a real host's share) and 54 to 88 ms for 1,200 (p99). `O_DIRECT` gave 77 ms, and with `O_DSYNC` 65 and 82 ms: no
better, so the store is unchanged. The disk counted about two writes for each save, either way. It has one queue, whose
interrupts fall on a controllers' core. So the 40 ms target is missed during dispatch on this machine.

One flaw was ours: a gateway gave up after 75 cycles, while replicas keep a receipt for 83. It now waits 90. Whether
that would have saved the 30 unknown outcomes is not known; none recurred.

That miss was fixed later: see [acknowledgement](acknowledgement.md). Keys that need no expiry are in
[orders](orders.md).
