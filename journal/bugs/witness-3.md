# WITNESS-3: A confirmation dropped all saved parameters if the present law did not use one

**State:** fixed

**Found by:** an independent test of what the gateways decide and answer.

**Showed:** After old disks `confirm-locks` exited with 0, and the turbine later generated above its saved cut-out.

**Cause:** The gateway refused its own retaking as `other_law`. The confirmation took that refusal as leave to go on, and the witness then forgot the parameters.

**Fix:** A retaking is not checked against the running law, and is split if no one law takes it all. A law or parameter that still differs fails the confirmation, which shows both sides. Only `--choose present` gives it up.

**Test:** `AColdStart.FromOldDisksGetsItsParametersBackWhicheverLawRuns`, `AColdStart.FromOldDisksGetsItsLawBackOrStaysHeld`.

**Cost:** A turbine that cannot take the witnessed law needs a second command. It used to be switched off.
