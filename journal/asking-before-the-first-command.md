# Asking the gateways before the first command

**Problem.** An old plant disk can lose a trip that only a gateway remembers. Without a cold start nothing asked that gateway, so the turbine was commanded until its
request applied ([UNIT-1](bugs/unit-1.md)). The options were weighed by reading.

| Option | Why not |
|---|---|
| Hold the unit at each restart of its turbine | One dead gateway would keep every restarted turbine stopped |
| Gateways tell replicas of a latch while they see it | The replicas that find the base are those that were away |
| Ask in the search for a base, as for empty disks | A gateway can judge only a sample of a checked run, and that takes a pair |
| The unit latches the stop itself on a gateway's word | It changes the step, so format 12 would lack it, and it would race with the gateway's audited request |
| **The leader does not note the run as saved until the gateways have answered** | Chosen. The turbine already obeys nothing until then, and neither the step nor a store changes |

**Rule.** `src/core/unit/run_checks.hpp` has it. The question goes in the reports, and each answer goes to all three replicas. A heartbeat passes a dispute on to a leader that is
cut off from that gateway. A gateway that is silent for three reports of each replica counts as dead. One that has disputed the run gets 5 s, since it syncs an audit entry before its request.

**Wrong guess.** We had named the test of a trip that nobody saw as the case for this. No gateway knows of that trip either, so it still fails.
