# Journal

One entry for each decision: the problem, what we tried, the numbers, and where we guessed wrong.
Figures here are of the code as it was then; [docs/performance.md](../docs/performance.md) has today's.

**The protocol**
- [prior-art](prior-art.md): what we took from TTP/C, FlexRay and TTEthernet, and what we left
- [agreement](agreement.md): one register, turns in place of elections, replicas that forget
- [last-gap](last-gap.md): a leader that fails between proposal and command; reserve against reminder
- [who-computes-first](who-computes-first.md): the leader proposes, against all three at once
- [takeover-under-load](takeover-under-load.md): why 400 takeovers at once stopped turbines
- [time](time.md): two tiers of clocks, and no master
- [links](links.md): forged and replayed frames
- [keys](keys.md): a keyring for each machine, changed while running
- [maintenance](maintenance.md): drains that a unit decides, new addresses, and what a build is
- [placement](placement.md): which replica runs where

**Around it**
- [control-law](control-law.md): a law that does not trip by itself
- [setpoint-gateway](setpoint-gateway.md): saved, refused or unknown
- [orders](orders.md): conflicts, one start cycle and idempotency keys, in one datagram
- [acknowledgement](acknowledgement.md): three reasons why an operator waited
- [watching](watching.md): alarms without an owner, and a stop that nobody saw
- [ledger](ledger.md): accounts and an audit trail on two gateways, with no majority
- [console](console.md): a page that is never more sure than it has reason to be
- [modbus](modbus.md): a library that blocks, on a thread that may not
- [records](records.md): 3.5 billion commands a day, and a full disk
- [installing](installing.md): a host that finds out it is wrong, and that no forger can tell so
- [processes](processes.md): 1,200 real controllers
- [cold-wakes](cold-wakes.md): where their CPU goes
- [shared-ticks](shared-ticks.md): fewer timer interrupts, and how many turbines a machine carries
- [system-calls](system-calls.md): plain calls against batching and io_uring

**The evidence**
- [baseline](baseline.md): the first version that did the main job
- [checker](checker.md) and [planted-bugs](planted-bugs.md): a judge that can fail
- [simulator](simulator.md), [model-check](model-check.md), [fuzzing](fuzzing.md), [drills](drills.md)
- [overload](overload.md): safety when every process is late
- [audit](audit.md): the promises, checked from outside
- [turbine-interface](turbine-interface.md): a turbine written from the document alone
- [separate-machines](separate-machines.md): a real network, and real power cuts
- [benchmark](benchmark.md): the machine's floor, and etcd
