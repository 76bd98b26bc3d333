# Checking locks

**The problem.** P8 says that a locked turbine "is not driven". The commands cannot show that: the actuator goes on
accepting them under a lock, and its interlock matters exactly when they are wrong.

| Evidence | Why not, or why |
|---|---|
| The accepted commands | they say "run" for three cycles after a cold start from old disks, and rightly have no effect |
| The actuator's own record that it is locked | it stays true when the interlock is removed |
| **The sampled pitch, which must rise in every cycle until it is feathered** | it is the plant's, and shows a single cycle's 0.1° |

How long a lock must hold is taken from the clients' records alone. Each sample also records the turbine's set of locks.
Without it the checker could not tell the leader's own relock from an export share, since no client records either.

The campaign draws locks in a further run of three seeds in ten, from a random stream of their own, so every older
seed plays what it did.

## What it found

| Found by | Bug |
|---|---|
| 7 of the first 1,500 seeds | an unlock that removed nothing counted as a stop, and voided other operators' restarts |
| seed 353, overloaded | a cold start that was forced from two empty disks chose format 9, which has no locks, and so took starts. The turbine held itself. Its locks now show that the unit had been raised |
| the audit of reconfiguration | a unit in format 9 measured the room in its proposals in format 10, where a request is shorter. A flood of requests then overfilled the datagram, and stopped the turbine. The simulator had carried datagrams of any length, and now loses them as a socket does |
| the checker's own tests | the same wrong guess, that an older format is never longer, aborted the writer of records |

**Wrong guess:** that a relock could be lost only with disks from before the format was raised, which was first written
down as a limit. Empty disks reach the same state, and one small change cured both.

**One false alarm.** A start was taken after the last unlock, though first sent before it. No gateway had received that
first attempt, and the repeat named the unlock's own revision, by chance, after all three disks were lost. P3 exempts
such an order from its rule on stops, and P8 now does too.
