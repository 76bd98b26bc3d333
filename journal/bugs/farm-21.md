# FARM-21, PROMISES-10: The loss to a crash of the plant is mostly not charged

**State:** fixed

**Found by:** the audit.

**Showed:** Each turbine lost about 1.2 kWh. One gateway charged nothing, and the other half of it.

**Cause:** The recovery began only if one of ten readings a second saw the turbine uncommanded.

**Fix:** It also begins when a turbine goes from generating straight to starting, when its count of
ride-throughs changes, or when its meter goes back.

That first fix was incomplete, and was wrongly marked as fixed: PROMISES-10's script still found the gateways
0.13 kWh apart on up to 10 restarts of 32. A crashed plant is silent for about 0.9 s, which is also how far apart
two readings may be. So one gateway took that time for a gap. The other charged it as lost, and booked 0.06 kWh
that no meter had counted. Now the time across a turbine's restart is always a gap.

The fourth run of the script then showed a third cause. As a stop ends, the law is still `parked` for a cycle. A reading
that saw that took it for slack water, and ended the recovery. And a gateway whose first reading came just after a cold start
never began one. So about one start in four was charged nothing at some gateway, and its ten minutes could replace the
other's. Now `parked` ends a recovery only two seconds after the stop, and a new generation begins one.

**Test:** `OneReading.ARestartBetweenTwoReadingsIsAFault`, the two after it, and
`OneReading.TheTimeAcrossARestartIsAGapHoweverShort`.

**Cost:** The silence itself is charged to nothing, like any gap. Gateways can still differ on a silence of about
0.9 s that is no restart, by what was being lost in that time. One that starts during a turbine's way back from
any other stop does not know its cause, and charges nothing.

**Attacked:** With real processes, the plant crashed under an export limit that held the turbines to a fifth.
Three gateways charged 0.89 to 0.90 kWh to `fault`, and nothing more once the turbine was back at its cap.

With real processes, three gateways charged the same to `fault` after one crash of the plant, two crashes 3 s apart, and a cold
start. But a gateway that starts within a minute of a cold start charges the way back from an operator's stop to `fault`
(NEW-125).
