# PROOF-3: The proof test's last step has no speed limit

**State:** fixed

**Found by:** an independent test of the proof test, against a mock PLC.

**Showed:** With a switch that was read but did not stop the rotor, and a rising flow, the rotor reached 77% of its rated speed while a person stood at the switch. The manual allows half.

**Cause:** Only the steps that swing the rotor looked at the limit. The last step holds the blades still until its time is up.

**Fix:** That step fails as soon as either speed passes half of the rated one, and says that the switch must be wired to stop the rotor.

**Test:** `TheProofTest.KeepsItsSpeedLimitWhileItWaitsForTheDeviceToStop`.

**Cost:** none
