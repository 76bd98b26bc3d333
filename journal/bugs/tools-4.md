# TOOLS-4: `tidal law remove` deletes the saved library of a held turbine

**State:** fixed

**Found by:** an independent test of the operator's tools.

**Showed:** After old disks, the gateways objected that a turbine had lost its library. `law list` showed that as run by none, and `law remove` deleted it. No backup holds it. By D8 only an unused one is removed.

**Cause:** `laws_in_service` in src/gateway/maintenance/fleet.cpp counts a held unit under its old disks' law. By the code, `upgrade --check` trusts that too.

**Fix:** A held turbine's law counts as unknown, as an unheard one's does, since a gateway that is away may have witnessed any. `GET /hosts` also lists a built-in law that an objecting gateway has witnessed, so `upgrade --check` demands it.

**Test:** The trial `no_library_counts_as_unused_while_a_turbine_is_held`.

**Cost:** No library can be removed while any turbine is held.
