# What operators see of a ride-through

Ride-through turns one stall of the entire array into 400 short stops. Everything that operators see had been built for
stops that are rare and wait for a person. Left as it was, one stall would have raised a high alarm, put 400 recordings
of 201 cycles into each gateway's database, and halted an upgrade. The figures here are arithmetic, not measurements.

**A stop is shown only once it needs a restart.** Until then the turbine has a state of its own and no `stop`, so a
client that was written earlier makes no mistake. The price is that the alarm for a real stop comes up to
`ride_through_ms` later. It is still dated from the stop's first cycle.

**A restart during a ride-through** could be refused, held at the gateway, or passed on. Refused as "nothing to
restart", it would count as a success just before the stop latched. Held, it would be lost with the gateway. A stop
keeps its `since` when it latches, so passing it on needs no new code, and works either way. The lab's automatic
restarts leave such stops alone, or they would hide a ride-through that fails.

**The alarm for frequent stops** is raised at three in ten minutes. The budget of 10 s pays for eight of the longest
ride-throughs, at 1.2 s each, or fourteen at the default. One alarm for each turbine was the first idea, since alarms
that come within two seconds are shown as one. But the same stalls stop different turbines each time, so they reach
three at different times, and the list would fill. So the alarm is the array's, and the status names the turbines.

**The black box** decides whether to keep a recording only once the stop latches. Its ring is longer by the
ride-through, 151 cycles by default, so the 100 cycles before a stop are still there when it latches.

**What `tidal doctor` says about the horizon is advice**, and leaves its exit status alone. A site may prefer missed
cycles to unchecked commands, and should not fail every examination for that.
