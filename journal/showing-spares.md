# Showing spares

A gateway took every replica's host from the schedule. With spares that is wrong just when it matters. It now takes the
host from the unit's decided configuration, in one function, `replica_hosts_of`.

## A host that holds nothing

A host was lost when its units said so. An idle spare has no units, and neither has a host that a spare has replaced. So
a dead spare would be found on the day it was needed, and the dead host's alarm would either clear at the takeover or
never.

| Option | Cost | Shows |
|---|---|---|
| say nothing, and document it | none | nothing |
| the gateway sends peer probes | a second socket and protocol in the gateway; none of it in the simulator | the supervisor runs, and its kind of build |
| replicas report which candidates they hear | a new field in every report; an idle spare runs no candidate | only replaced hosts |
| **a heartbeat to the gateways** | an empty frame to each gateway: 20 a second from a spare's monitor, 10 from each candidate | the process runs, and has the right keys |

The heartbeat needs no new message. The endpoint already records when it last heard each link, though it delivers
nothing from a candidate. It does not tell the host's build, so `tidal upgrade` restarts every such host, and can only
check that it is heard again.

## Draining

We first drained the replicas that the gateway believed a host to hold. But a gateway that has just started, or is cut
off, believes the plan. It would have said of a spare with 30 replicas that it holds none and may be stopped. It now
answers 503 while any unit that may have a replica there has not been heard.

## Handing back

A hand-back, the last step of growth, a new law and a new format are one job with different goals, so one class runs
them all for HTTP. A job that fails to reach a goal is audited as `unknown`, not `refused`: a replica may have moved
although it is not yet reintegrated on its new host, and the last order may still be on its way.
