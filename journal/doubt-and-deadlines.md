# Doubt about the export limit, and an order's deadline

## Doubt forbids only raises

A gateway had six reasons to think that its export order might not be the newest, and one flag for them all. With the flag set it wrote
none of its shares. So a doubt about raising one unit dropped a lower limit for the whole farm, which gave 2.39 MW under 1.2 MW
([WITNESS-1](bugs/witness-1.md)).

Now an order is *replaced* only on proof, and is otherwise at worst *in doubt*. In doubt, its share is written wherever it lowers one.
The same case then gives 0.80 MW. These options were weighed by reading, and not run:

| Option | Why not |
|---|---|
| Doubt each unit apart | If one unit shows 300 kW from an order that may be later, another must not rise to 900. |
| Across a gap in the ledger, write the limit in force | That may be an old, low limit under the newest ordinal, which nothing could raise again. The last order's own share is written instead. |
| In doubt, lower held units too | The share would release the unit, at a limit that may be too high. It gets one only from an order that was just taken. |
| Refuse every order without a ramp at a gateway that lacks the last one | It would refuse a curtailment. A lower limit stores no rate instead, and the ledger supplies it. |

## A bad reading is not silence

We first counted a turbine with a bad power reading as silent, and so at its share. That was a wrong guess. A share is for the end of a ramp, so
lifting the limit took three sound turbines from 298 kW to nothing ([DEADLINE-1](bugs/deadline-1.md)). Such a unit is heard and takes allowances.
Now only its power is replaced, by a bound. The other options were weighed by reading:

| Count it | Why not |
|---|---|
| At its last reading, as 3bddfc9d did | A device that died at 500 kW takes the whole of a 400 kW limit, for good. |
| At zero as soon as it stops | A rotor generates until its blades have turned, so the others would rise too early. |
| At its allowance, also in a stop | A safe stop follows no allowance. |

## One deadline

Each stage of an order started its own timer, and most counted only after a hang. A start was taken 85 cycles after it arrived, where the manual
says 45 ([WITNESS-4](bugs/witness-4.md)). The router now fixes a `CallDeadline` on arrival, and each stage passes it on.

Four guesses were wrong.

- **That the gateway need no longer notice its own hangs.** The kernel gives only a lower bound on a request's arrival. It can be seconds early if
  another request follows closely, or after a slow TLS handshake. So the bound is used as it is after a hang. Otherwise the arrival is at most 0.1 s
  before the last bytes on that socket.
- **That 45 cycles suit every change.** An audit entry may wait 1 s for a disk, and accounts must work with none. Export limits, accounts, shelving
  and the webhook get that wait on top. An export order is dated by its arrival, so a later one wins all the same.
- **That a curtailment with failed disks would still pass.** It waited the whole second for the other gateway's disk, and then expired.
  `TwoGateways.SendALowerLimitButNoHigherOneWhileEveryDiskIsFull` showed it. It now waits 150 ms.
- **That every wait should count.** With syncs of 0.5 s, none of 8 lower limits applied ([DEADLINE-6](bugs/deadline-6.md)), and six Modbus writes in a row
  lost the last ([DEADLINE-7](bugs/deadline-7.md)). The deadline now stands still while a call awaits its turn, in a gateway that runs and watches
  its sender. Each such wait ends within a second. To send the order before its sync would have served too, but allows a change with no entry.

[WITNESS-2](bugs/witness-2.md) lists what no deadline at the gateway can mend.
