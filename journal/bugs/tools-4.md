# TOOLS-4: `tidal law remove` deletes the saved library of a held turbine

**State:** open, not reached

**Found by:** an independent test of the operator's tools.

**Showed:** After old disks, the gateways objected that a turbine had lost its library. `law list` showed that as run by none, and `law remove` deleted it. No backup holds it. By D8 only an unused one is removed.

**Cause:** `laws_in_service` in src/gateway/maintenance/fleet.cpp counts a held unit under its old disks' law. By the code, `upgrade --check` trusts that too.

**Fix:** None yet. To try: count the witnessed law as in service.

**Test:** `tests/open_bugs/moves/law_remove_deletes_the_saved_library_of_a_held_turbine.py`.

**Cost:** none
