# SITE-3: After a machine gets a new address, spares silently do not take over

**State:** fixed

**Found by:** the audit.

**Showed:** A host or a spare was replaced at a new address. When another host died, units stayed on
two replicas.

**Cause:** A node learns an address only from a frame, and nobody sends to a candidate first. The
manual reloaded nothing, and a reload kept each link's old address.

**Fix:** A reload sends a link to the config's new address, unless its peer is still heard and says
where it listens. The manual reloads every machine after a change of address.

**Test:** `Link.GoesToTheAddressOfANewConfigOnlyOnceItsPeerIsSilent`.

**Cost:** one more step in the manual.

**Attacked:** The others reloaded while the old machine still ran, with the spare idle and with it
in use. It took over in full both times.
