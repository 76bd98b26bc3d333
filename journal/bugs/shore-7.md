# SHORE-7: `qsort` is a forbidden system call

**State:** fixed

**Found by:** an independent test with controllers and PLCs as others write them.

**Showed:** A library that sorted 150 doubles every 15 minutes passed its test, and latched its turbine's stop at 904 s. `getcwd`, `tmpfile` and `access(".")` were refused too.

**Cause:** libc's `qsort` asks for the machine's memory, and src/law/host/confinement.cpp had no answer. The fix of [SPAR-4](spar-4.md) took `.` and `/tmp` for folders that the law would lack.

**Fix:** Every library is told of one imaginary machine (src/law/host/imaginary_machine.cpp). It has a working folder and `/tmp`, and temporary files keep their contents during start-up.

**Test:** `Library.GetsTheSameAnswersEverywhereToWhatLibcAsksTheKernel` and `Library.CanUseAbsoluteNamesAndTemporaryFilesWhileItStarts`.

**Cost:** After start-up a temporary file is a log: to read it back is still a fault.
