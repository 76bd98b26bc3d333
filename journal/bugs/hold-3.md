# HOLD-3: After old disks, a turbine runs on a parameter that a later order had replaced

**State:** fixed

**Found by:** [a random search of the witness's rules](../witness.md#two-gateways-two-parameters), and then a trial on real processes.

**Showed:** A unit on old disks took a cut-out speed of 2900 mm/s, and then 2500 while gateway 1 was away. The old disks came back again.
After a confirmation at gateway 0 and one at gateway 1, the turbine started with 2900.

**Cause:** The second gateway could not tell the first one's retaken value from an old one. Besides, a gateway that lost its disk while it objected
did not date the parameters that it saw next. And, by reading, a retaken parameter could undo one that overtook it on the way to the unit.

**Fix:** Both kinds of parameter are dated. A confirmation switches the turbine off before it replaces a parameter of a unit that another gateway has accepted.
The unit refuses to retake one that a person has set in this hold, and no longer calls a retaken one a person's.

**Test:** `WitnessesOfTwoParameters`, `Interlock.RetakesNoParameterThatWasSetInTheHold`, and the trial `two_confirmations_bring_no_older_parameter`.

**Cost:** Such a turbine needs an order to run, even if the other gateway had only lost its disk. Whoever gives it must check the parameters.
