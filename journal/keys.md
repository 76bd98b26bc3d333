# Changing keys on a running array

**Problem.** Every host held the site's key, so one stolen disk could command all 400 turbines. And the only way to
change the key was to restart everything, which for the plant means a stop.

**Keyrings.** Each link already had a key of its own, derived from the site's. Now the deriving is done on the
engineer's machine, and a host gets only the results for its own replicas.

**Two ways to rotate**, compared on paper only.

| | Steps | Why not |
|---|---|---|
| Each frame names the newest key that its sender holds, and a link switches by itself | 2 | A gateway never speaks first. One that came back with an older keyring could not read its replicas, and they would never learn why. |
| **Accept the new key; use it; drop the old** | 3 | A frame that fails the first key costs a second hash while a change is under way. |

The second has no state in the protocol and nothing in the header. Its danger is a skipped step, which would split the
array, so a machine refuses a keyring that could not talk to its last one.

**Reaching the processes.** A controller may not read a file or allocate once it runs. A pipe from its supervisor would
fill while it was paused, and lose what it held if the controller died. So the keys are on a page of shared memory with
a change counter, which a controller looks at once in each wake.
