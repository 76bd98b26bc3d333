# NEW-18: A replica's clock fault soon after the turbine's can cost five cycles

**State:** fixed

**Found by:** a campaign of seeds.

**Showed:** Seed 3582843349381208 broke P4, alone of 20,000 in this way. The turbine's clock had a
fault, and 120 ms later one replica's had. The other two were each unsynchronized for a cycle or
two, and the turbine made a stop that was ridden through.

**Cause:** The turbine was still 140 µs off, on a network whose readings are 110 to 145 µs wide. With
the third replica's clock gone, the other two had only the turbine to prove theirs by, and stood at
the edge of the bound. The fault-tolerant average drops the turbine as an extreme, so neither moved
until it had lost its proof, and they lost it in turn: at 251 µs, and a cycle later at just over 250.

**Fix:** A replica that hears fewer than two synchronized clocks slews half the way to its turbine in
each cycle, if that is near. What counts as synchronized is unchanged.

We ran 1,000 scenarios of this kind, with six turbines each:

| | Runs that broke P4 |
|---|---|
| as it was | 16 |
| a step of up to a bound, in place of the half step | 16 |
| that, and a reading that proves the bound replaces a narrower one that does not | 8 |
| **the slew** | 0 |

Of 5,000 such runs four still fail, with the turbine about twice the bound away: [NEW-33](new-33.md).

**Test:** `UnitClocks.TheLastTwoReplicasDoNotStayAtTheEdgeOfTheirTurbinesBound`, with a planted bug.

**Cost:** Such a replica follows the noise in its readings of the turbine more closely, and its peer
does not allow for that slew while no frames arrive (P5 says so).

**Attacked:** The fresh reading that [SIM-4](sim-4.md) demands had no part, and it cannot be older: a
jump back hides up to a cycle of its age, and P5 allows three. Nor does it make long silences. With
hosts and plant stalled for a tenth of the time it caused one, within a cycle. With 0.8 ms of jitter at
one host, 270 silences lasted three cycles or more, and 271 without the rule.
A second attack stepped or sped up the turbine's clock beside a replica's clock fault or death. All 400 runs kept every promise.
