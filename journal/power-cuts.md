# Power cuts on one machine

**Problem.** SIGKILL leaves unsynced writes in the page cache, so no test on one machine showed that a sync
was there. Only [separate machines](separate-machines.md) did, by hand.

**Design.** [The test](../tests/system/power_cut_test.py) runs a site of three hosts, two gateways and a plant, each on a
folder of its own. The programs are Tidal's own objects, linked with another `fsync` and `fdatasync`, which copy
what the call would have made durable: a file's bytes, or a folder's names. After the kill, each folder is built
again from that copy. Or a random part of the rest survives too, by name and by sector, and sectors are torn. We
first preloaded a library, but the controller is linked statically. FUSE would need a right that a container may lack.

Some cuts come while every disk is stalled, so that an answer which does not wait for its sync is certain to be
lost. In some, one host and one gateway also lose their disks, so that one copy is not enough. The test demands

- every saved setpoint, and a cold start at a later cycle;
- every saved token and revocation, and every audit entry that both gateways have listed;
- a lock that the plant has had two saves for, when every other disk is lost.

It demands nothing in time. Its only limit is two minutes for each wait, against a site that never returns.

**It can fail.** A second test ignores the syncs of a replica's store, of its folder, of the accounts, of the
trail and of the plant's store, in turn, and demands the right finding for each. By hand we also took the
`fdatasync` out of `DiskFile`, and the sync out of `LedgerFile::write`: each failed. A store that always
writes the same slot passed at first, because few tears fell among the bytes that had changed. Now they
do, and it failed both runs.

**It found** [NEW-22](bugs/new-22.md) and [NEW-23](bugs/new-23.md). After those, three long runs lost nothing in 159 cuts,
which tore 218 stores and 563 write-ahead logs.

**Not covered.** A disk that lies about a sync, or harms bytes that were not written. A file that is written
twice between syncs keeps only the old and the newest bytes. Idempotency keys, history and energy lose their
writes too, but this test demands nothing of them. The engineer's folder keeps its power.

## Where cycle numbers resume

A turbine saves its cycle number every second, and after a restart uses none within 1.5 s of that (`core/actuator/cycle_lease.hpp`).
While its disk is stalled it reports the fault, and its replicas save a cycle for it to resume from. No cold start begins before a
cycle that is on one of the unit's disks. The replicas also save a cycle that lies ahead, and resume from it if no clock has outlived
a power cut. Epochs are derived from cycles, so they do not go back either. The actuator refuses one that lies more than a cycle
ahead, or a replica could raise the fence beyond the reach of later leaders.
