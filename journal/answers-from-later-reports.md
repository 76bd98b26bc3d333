# Answers from later reports

**Problem.** A gateway shows a unit's report for 40 cycles. A change that is sent is judged by the unit, but "not locked", "not stopped"
and "it runs that law" were judged by the view. A caller who had just heard otherwise from another gateway got 200, and nothing was done
([FRAMES-6](bugs/frames-6.md), [CONNECT-5](bugs/connect-5.md), [CONNECT-6](bugs/connect-6.md), [CONNECT-7](bugs/connect-7.md)).

| Option | For | Against |
|---|---|---|
| Trust a view for 10 cycles, not 40 | no wait | a switch of law and the call after it fit into less, so it only narrows the window |
| Compare with what the call names: `known_stops`, a stop's cycle, a lock's text | no wait | one rule for each route, and a switch or a read names nothing |
| Ask the unit | one round trip | a new frame, which acts only after the format is raised, and readers would cost the controllers |
| Wait for a report that was sent after the call arrived | one rule, no new frame | 40 ms at most with three replicas, which report 30 ms apart, and 100 ms with one |

**Choice.** The last. Each frame's echo already gives the earliest time at which it can have been sent. A unit that is not heard needs no
case of its own: after 40 cycles its old reports are stale, and every route already knows what to say then. The route calls
`await_reports` before it does anything, and the router serves the call anew, as it does after asking the other gateways. The
deadline stands still meanwhile.

**Wrong guesses.** The wait first seemed to belong to the jobs, in `JobList`. But a move's goals and a drain's replicas are chosen from the view
before any job begins. And an expiry that a client has chosen cannot stand still, so such a restart is sent first, and checked
afterwards ([ANSWERS-6](bugs/answers-6.md)).

The status does not wait, since every screen polls it. It may be one report behind, and says `locks_unknown` beyond that.
