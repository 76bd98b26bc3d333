# LISTED-36: On three servers with one dead, 400 turbines lose many of their cycles

**State:** open, not reached

**Found by:** a review of the project's own record ([separate-servers](../separate-servers.md)). It rests on that record, and has not been reproduced since.

**Showed:** They lost up to 99%, and by the median three times what the bare skeleton lost. With 600, one host's replicas stayed out with no fault. That breaks P4 and B4.

**Cause:** Not traced. Probably lateness is taken for loss, and answered with more traffic.

**Fix:** None yet. To try: send no copies of frames while any ballot is late.

**Test:** None yet. It needs three servers: bench/machines runs it.

**Cost:** none
