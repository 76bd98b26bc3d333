# An OPC UA bridge

**Problem.** Historians and SCADA systems expect OPC UA. A stack for it is large, and parses input
from the plant's network, so it should not share a gateway's one network thread or its site token.

**Choice.** A process of its own, on node-opcua 2.182, as a client of the HTTP interface. Debian 12
packages no OPC UA stack, and the console already needs Node. Each session logs in at the gateways as
its own user, so the bridge has no rules about roles, and its own token can only read.

An order goes out once, with an id and an expiry. A plain order could be applied minutes later by a
gateway that had hung, and with an idempotency key an isolated gateway answers `unknown` for most
refusals.

**Cost.** `node opcua/test/load.js DIR PERIOD`, with one encrypted client of all 4,810 variables, on
Debian's Node 18.20 and a 32-core virtual machine. The first two rows are one run of 28 s, side by side,
against `tidal up --turbines 400 --hosts 40`. The others replayed frames of that size with random
measurements, while the machine was overloaded with builds.

| Period | The client's sampling interval | Changes a second | Cores | MB | Age on arrival, p99 |
|---|---|---|---|---|---|
| 1 s, the default | 0 | 1,563 | 0.06 | 240 | 148 ms |
| 0.1 s | 0 | 15,251 | 0.32 | 300 | 141 ms |
| 1 s, replayed | 0, 100 ms or 1 s | 1,600 | 0.07 | 260 | 94 to 159 ms |
| the same, as the stack comes | 0 | 1,700 to 2,000 | 0.09 to 0.17 | 270 | 78 to 216 ms |
| | 1 s | 2,000 | 0.41 | 320 | 1,102 ms |
| | 100 ms | 1,800 | 0.87 | 410 | 952 ms |

As it comes, the stack polls every item that has a sampling interval. The bridge sets a private field
so that it waits for changes instead. If a later version drops that field, only the cost returns.

**Wrong guesses.**

- The stack says that it runs on Node 18, and does not. It loads an ES module with `require`, and
  expects a global `crypto`. `opcua/node-18.js` has both remedies.
- Ending a distrusted client's sessions did not shut it out: it opened another on its old channel. Trust
  is now checked whenever a session is activated too.
- One client that subscribed to everything kept the bridge from its stream for over a second, on the
  overloaded machine, and so every value turned Bad for all. Items now start 200 at a time.
- The stack lets a client call one object's method on another object, shows a written value whatever
  becomes of it, and offers logins by certificate that no gateway would know of. The bridge refuses or
  replaces all three.

**Not tried.** The OPC Foundation's compliance tests, and any commercial historian. Besides the stack's
own client, which the test uses, open62541 1.5 has browsed, subscribed, written and called methods under
all three policies, by hand.
