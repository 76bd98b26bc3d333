# CORE-12, PROMISES-3: A locked turbine starts after old disks

**State:** fixed

**Found by:** the audit.

**Showed:** With old disks at every replica and the turbine, a locked turbine began to start. With
the gateways 15 s late it reached full power, and an order to run was saved.

**Cause:** No node of a unit can tell that from a power cut, and the unit obeyed `run` from its
first cycle.

**Fix:** After every cold start the unit keeps its turbine stopped until a gateway confirms that
generation's locks. A gateway confirms once it holds all that every other gateway held after it saw
the cold start, and the unit has each lost lock. Being `current` is not enough: a gateway stays
current while it is cut off from one that takes locks. Until then gateways refuse starts, the state
is `awaiting_locks`, and after 10 s there is an alarm. There is no timeout. An engineer can confirm
with `tidal confirm-locks`, which is audited.

**Test:** `MaintenanceLocks.AreNotConfirmedByAGatewayThatIsApartFromTheOther`,
`AreNotConfirmedByAGatewayWithAnEmptyDiskWhileTheOtherIsAway` and
`AreConfirmedByAnEngineerOnceThoseOnRecordAreRestored`.

**Cost:** A black start waits for a report, an exchange between the gateways and a confirmation.
Eight restarts of `tidal up --turbines 6 --hosts 3`, on three cores of a busy machine, took 0.78 to
1.08 s until no turbine was waiting (median 0.82 s). Without the wait they took 0.75 to 0.83 s
(median 0.80 s). While any gateway is away, a cold start needs an engineer. Format 11; a new state,
alarm and route.

**Attacked:** It held with three gateways of which one alone had the lock, and with a paused gateway. It does not hold for disks from before the raise: [NEW-14](new-14.md).
A leader that was cut from the gateways never heard the confirmation, so one cut link
held the turbine for ever after a cold start. Followers now pass it on
(`AColdStart.EndsItsHoldThoughItsLeaderIsCutFromTheGateways`).
