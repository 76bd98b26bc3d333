# Stops that end by themselves

## The problem

In a trial as a commissioning engineer, 4 s of a bad oil temperature latched a 500 kW turbine until a person restarted it. So each sensor that a site added lowered its availability.
And with one server dead, a pause of 550 ms on another latched every turbine. Both stops are harmless, and both may come at night.

## Who decides

These were reasoned, and the last was built.

| Option | Why not |
|---|---|
| A gateway gives the operator's restart | The gateways may be what is down, and two of them would each count to three. |
| The turbine alone, as in a ride-through | Its disk may be old or lost, so it cannot keep the day's count. |
| The unit makes a revision, as an operator's restart does | A revision is a standing order. It would still release the stop after a plant's restart or a cold start had made it a trip, since those do not rename it. Both judges would also meet revisions that no client ordered. |
| The turbine says which stop is harmless, and the unit's command grants its end for one cycle at a time | Chosen. |

A grant is computed afresh in each step, and the turbine checks its own side again as it takes one. So nothing has to be withdrawn. The latch has one more bit, which is false in all that earlier
releases stored and after any start of the plant, so those are trips with no code. A unit that has used up its day refuses, and the turbine clears the bit. The status therefore needs nothing but the latch.

Classes and thresholds are in the turbine's map and not in the site's catalog. No other node acts on them, so they are in no fingerprint, and changing one stops no other plant.

## The count

| Option | Why not |
|---|---|
| A count that is reset a day after its first restart | It allows twice `per_day` within minutes, across the reset. |
| A count that is reset after a day with no restart | One restart in every 20 hours would latch the turbine on the third day. |
| Spend the day at every cold start | A farm would have no restarts in the night after each planned stop. |
| The cycle of each restart, on two disks before the grant | Chosen. It takes 81 bytes of the state, which is why `per_day` ends at 10. |

A cold start can leap by an hour, so it dates the recent restarts to itself. Only a forced start or an engineer's confirmation can have lost one, and those spend the day.

The count must not depend on the law, since two replicas with one log must have the same setpoints even if a law miscomputes. So a restart is counted before the law has been asked, and a stop that then turns out to be a library's shutdown has used one up.

## What the first version got wrong

The step kept a law's trip in its state until an entry showed any trip's cause. A harmless stop for a sensor has such a cause, so an overspeed whose one command was lost would have been forgotten during it.
That was found by reading, before any run, and is the variant `WITHOUT_KEPT_TRIP` of `spec/restart.pml`.

The campaign then failed two seeds in about 1,500, and both were the checker's mistake. It took an automatic restart for an operator's if any restart was on record, even a refused one.
The test on a mock PLC found [PROOF-5](bugs/proof-5.md).

## A large farm

In the simulator, 1,000 turbines ran in groups of 50 on three hosts, with `after_s = 5`. One host was dead, and another paused for 2 s. All 1,000 stopped within three cycles and restarted by themselves,
and the longest went 12.3 s without a command. That is virtual time, from one run. It has not been timed on real processes at that size.

## Limits

- A unit keeps only its last restart for the audit trail. If no gateway runs, earlier ones show only as a gap in the numbers.
- The stagger is a random share of `stagger_s`, from the unit's generation. It spreads a farm evenly, but does not keep two turbines apart.
- A report has room for six entries of a recording, and no longer seven, before it may need a second frame.
- A simulated turbine's signals all trip, so the campaign tries only the loss of control. Classes are tried on the turbine's side alone, and on a mock PLC.
