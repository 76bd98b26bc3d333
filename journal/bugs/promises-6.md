# PROMISES-6: The status gives old setpoints as current

**State:** fixed

**Found by:** the audit.

**Showed:** A gateway that heard one cut-off replica, or one with an empty disk, showed `run: true`
and 500 kW for a turbine that was stopped and derated.

**Cause:** Setpoints were shown while any replica reported.

**Fix:** They are shown only while the gateway hears a deciding replica, or two members of the same
generation, which leave no majority elsewhere. That holds for the status, the stream, the
parameters, Modbus and backups.

**Test:** `TheView.ShowsNoSetpointsThatOnlyALoneReplicaHasReported`.

**Cost:** A unit that is down to one replica shows no setpoints. A blocked one still shows what it
could start from, in `hold`.

**Attacked:** One member and one joiner, and a joiner with a later generation that was lost, beside
two members in an outage. No wrong setpoints were shown.
