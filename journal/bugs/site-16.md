# SITE-16: A closed log kills a host

**State:** fixed

**Found by:** the audit.

**Showed:** With its log on a pipe that nobody read, one controller's crash ended the supervisor and
all its controllers.

**Cause:** Nothing ignored SIGPIPE.

**Fix:** Every program that runs until it is told to stop ignores it.

**Test:** `AService.OutlivesTheReaderOfItsLog`.

**Cost:** none.

**Attacked:** With the log's pipe open but full, the supervisor waited to report a crash, and never
restarted that controller. A line for which the log has no room within 20 ms is now dropped:
`AService.DoesNotWaitForALogThatNobodyReads`. A host that was started with all three standard
streams closed ran, and restarted a controller.
