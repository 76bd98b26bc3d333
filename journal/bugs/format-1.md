# FORMAT-1: A unit on three empty disks starts in format 13, though its site has not been raised

**State:** open, not reached

**Found by:** a reading of the fix of [RAISE-2](raise-2.md).

**Showed:** By that reading, to confirm such a unit ends the way back to 3bddfc9d, with no `raise-format`. That breaks G6.

**Cause:** Empty disks cannot tell a new site from one that has lost them, and a new site starts in the newest format. Format 13 brought this about.

**Fix:** None yet. To try: start in the oldest format, and have the gateways raise a new site.

**Test:** None yet. It has not been run.

**Cost:** none
