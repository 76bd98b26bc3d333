# NEW-29: With three gateways and one link cut, alarms are raised and cleared without end

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** Gateways 1 and 2 reached each other only through gateway 0. In 30 s that made over 100 alarms, and
the webhook sent none of them meanwhile.

**Cause:** A gateway cleared the alarms of any that it could not reach itself. The other learned of that by
way of the third, and raised them again.

**Fix:** It clears for another only if no gateway that it reaches still has a link to that one, as their
`gateway_lost` alarms tell. One that is cut off from the array keeps its alarms about gateways.

**Test:** `AlarmsOfFourGateways.AFaultIsOneAlarmThoughTheyReachEachOtherOnlyInAChain`, and the test after it.

**Cost:** With three or more gateways, what a dead one raised is cleared only once all the others have raised
`gateway_lost`.

**Attacked:** 30 drawn runs with four gateways cut each direction of each link with a chance of 40%. One gateway
did not hear a turbine, and in most runs one died. No gateway had a new alarm once that had settled.
