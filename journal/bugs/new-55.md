# NEW-55: A released stop can come back from a replica's old disk after a power cut, and the turbine then needs another restart

**State:** open, tried

**Found by:** a campaign of fresh seeds

**Showed:** A replica dies with a latched stop on its disk. An operator releases that stop, and a later one too. After a power cut the
replica gives the first stop back, and the turbine stays stopped until it is restarted again. That is safe, and breaks no promise.

**Cause:** A replica offers a stop back without a majority ([KNOWN-3](known-3.md)), and only the turbine's memory knew that it had been
released. A command names only the last release.

**Fix:** None for that. The turbine would have to save the last release, which changes its store. To lift every stop that is older
than the last release would break P6, by which only a restart that names a stop ends it.

The checker's part is fixed. In seed 3529561868340398 the plant's disk was full when such a stop came back, and the plant crashed again.
P6 counted the time that it had had to save the stop from before the release. It now counts from the release.

**Test:** `tests/bugs/sim/repro/released_stop_comes_back_from_an_old_disk.py`, as an expected failure. For the checker,
`P6WithAStopThatReturns.*`.

**Cost:** none
