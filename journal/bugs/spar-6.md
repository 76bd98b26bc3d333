# SPAR-6: `law test` runs through slow or nondeterministic steps in its long run, and passes the library

**State:** fixed

**Found by:** an independent test of DISCON libraries.

**Showed:** One library computed 20,000 sines in one step of every five minutes, as for statistics. Another trimmed its torque by the processor's counter in such a step. `tidal law test` ran through those steps twice, and passed both, in three runs of three. For a library with 60,000 sines it said "Its longest step took 2.7 us of 50". The second was rolled out on a site, and its turbine latched `faulty_law`, as `diverged`, after five minutes. If they do the same once a minute, both are refused. That breaks T12. discon.md says that no test reaches every branch, but this one reached them.

**Cause:** `run_while_state_grows` in src/law/trial.cpp steps only one copy and times nothing, except in the last step of each period. For that step the other copies are first given the state of the first.

**Fix:** Each step of the long run is judged as a step of the cases is: in all copies, and timed.

**Test:** `LibraryTrial.JudgesEveryStepOfItsLongRun`.

**Cost:** ROSCO's test, which each rollout runs, took 11.7 s and not 5.9, in one pair of runs on a busy machine.
