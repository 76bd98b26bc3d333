# SPAR-5: `law test` passes a library that leaks once a minute

**State:** fixed

**Found by:** an independent test of DISCON libraries.

**Showed:** A library allocated 1.5 MB every 61 s, and never freed them. `tidal law test` passed it in three runs of three, though by the end of its long run the library held over the 16 MiB that discon.md allows. `law rollout` took it too. On a site its turbine then latched `faulty_law`, as `out_of_memory`, after 17 minutes. A leak of 300 kB a minute also passes. That breaks T12: by discon.md a library must "be small, and not leak".

**Cause:** `check_for_leak` in src/law/trial.cpp needs the heap to grow in each of the last three quarters of a case, which are 30 s long. `run_while_state_grows` watches only the changed bytes, and a block that is hardly written adds few. The fix of [LIBRARY-4](library-4.md) misses it.

**Fix:** The long run watches the heap as it does the state. It ends once nine hours at the last period's growth would fit both, and refuses a library that fills its heap or still leaks faster after 90 minutes.

**Test:** `LibraryTrial.RefusesALeakThatOnlyItsLongRunShows`.

**Cost:** A library whose heap grows once in a period is run for one more.
