# NEW-213: The trail has a gateway's stop of an added turbine as done, though the unit refused it

**State:** fixed

**Found by:** a tester of a fix.

**Showed:** After both gateways had lost their disks, an added turbine that an operator had started made a cold start. It rightly refused the gateway's stop, and ran.
The trail's last change of it was that stop, as `done`.

**Cause:** The stop is conditional, and was audited when it was sent.

**Fix:** It is audited like any order, with its outcome.

**Test:** `MaintenanceLocks.AreConfirmedAtAnAddedTurbineThatRefusesItsStopForALaterOrder`.

**Cost:** none

**Attacked:** On real processes. The reported script passes, and the entry is `refused`. I also grew a stopped farm from 1 to 4 with no fault, with
both gateways' disks failing, and with one or both gateways unable to send to the hosts. Each new turbine was stopped at revision 1, with exactly one
`saved` entry; the other gateway's, if any, was `refused` or `unknown`.
