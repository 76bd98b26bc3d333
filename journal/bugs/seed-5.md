# SEED-5: The checker blames a survivor that was shed for not asking for the stop

**State:** fixed

**Found by:** runs of the simulator on busy cores.

**Showed:** With one host dead and another paused, five of 200 turbines were stopped by the watchdog in time, and the checker said "the last replica left the stop to the watchdog".

**Cause:** Those replicas had been shed in that cycle. The rule took any replica without an injected fault to have run.

**Fix:** The rule passes over a survivor whose own record shows that it stepped that cycle only after the stop. The limit of five cycles until the stop is judged as before.

**Test:** `P6WithTwoDead.ExcusesASurvivorOnlyIfItSteppedAfterTheWatchdogsStop`. The planted bug `survivor-asks-for-no-stop` is still caught.

**Cost:** none
