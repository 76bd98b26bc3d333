# SITE-16: A closed log kills a host

**State:** fixed

**Showed:** With its log on a pipe that nobody read, one controller's crash ended the supervisor and
all its controllers.

**Cause:** Nothing ignored SIGPIPE.

**Fix:** Every program that runs until it is told to stop ignores it.

**Test:** `AService.OutlivesTheReaderOfItsLog`.

**Cost:** none.
