# Energy that survives a gateway

A monthly report must add up to the turbines' meters, although gateways restart and each keeps its own
disk.

| Where the energy comes from | When a gateway is down for 10 s |
|---|---|
| The history's means of power | those 10 s are missing, and nothing older than 31 days is kept |
| A counter in the replicated state | exact, but the control cycle pays, and a cold start loses it |
| The turbine's meter, in its feedback | exact, for 9 bytes in each sample |

We took the meter. A gateway saves its last reading in the same transaction as the totals, so after any
crash the next reading brings back exactly what the file lacks.

Availability has no such counter, so only another gateway can fill a gap in it. The ledger would have
carried 400 rows every ten minutes for ever, from each gateway. Instead a gateway asks the others for each
period that has ended, and keeps the more complete row.

**A wrong guess.** We first thought that copying rows was harmless. But a gap's energy is spread evenly,
and a copy has the true amount. Take a blackout of five hours, after which one gateway stays down for five
more. It spreads the energy over ten hours, copies the last five from its peer, and reports one and a half
times the meter. We then had a copy remember what it displaced, and that was wrong too: rows hold guesses
and local labels, and [five more cases](bugs/farm-15.md) counted energy twice or lost it. Gateways now
exchange meter readings, and rows only for availability and losses.

**Another.** Other counters here restart from zero, so a lower value means "all of this is new". A meter
that restarts from its saved value is lower by a second's energy, and that rule would have counted its whole
life again. Only a reading below half of the last is a reset.
