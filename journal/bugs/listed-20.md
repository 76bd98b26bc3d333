# LISTED-20: While it starts, a library may read any file that its user can

**State:** fixed

**Found by:** a review of the project's own record ([docs/discon.md](../../docs/discon.md), [docs/records.md](../../docs/records.md)). It has been reproduced, as far as its test goes.

**Showed:** That includes keyrings. `tidal check` also runs the library in any folder that it is given. That breaks D7 and C11.

**Cause:** src/law/host/confinement.cpp allows opening any path for reading until the library has started.

**Fix:** No system call that names a file reaches the kernel. The host opens each file before it confines itself, also those of the dynamic linker. An installation adds the system's libraries one at a time, as the linker misses them, and takes nothing but compiled code. Landlock would have been shorter, but needs a kernel and a service's filter that allow it. ROSCO's fingerprint and digests are unchanged.

**Test:** `Library.CannotReachAFileByASystemCallOfItsOwnWhileItStarts`.

**Cost:** An installation starts the library once more for each of the system's libraries. The first version of this fix caused [UPKEEP-2](upkeep-2.md).
