# Credentials and wrong clocks

**Problem.** A session's or token's age came from two wall clocks, the issuer's and the reader's. One that was two years behind made
tokens that no other gateway took ([DURABLE-4](bugs/durable-4.md)). One that was a year ahead made sessions that came back
([DURABLE-1](bugs/durable-1.md)).

| Option | Result |
|---|---|
| Believe the clock that is further on | one clock that is ahead ends every token |
| Revoke once a lifetime has passed since a gateway first saw it | tried: slow clocks ended good tokens for good ([MENDED-3](bugs/mended-3.md)) |
| Add up each run's steady time | it never counts an outage, so a 12-hour session outlives one of 13 hours |
| Date it anew at every step of the clock | a wrong step that a reboot undoes would end every token |
| Date it anew only if the clocks differed at its issue, and only once they agree | chosen |

**Rule.** A gateway that gets a credential within two seconds of its issue knows its age by the steady clock. The ledger's ticks show
that, since they keep pace at connected gateways. Gateways tell each other their wall clocks. If those were over a minute apart, each
that knows the age waits until they agree, and then issues the credential again for the time that is left. That is an ordinary entry, so
the last release follows it too, and a revocation wins over it. A credential that was made under agreeing clocks is never touched.

A gateway records the difference that it saw as a *dispute*. If after a restart some clock still differs from its own by as much, neither has been set, so
it knows the age again. We first meant to let each gateway believe its own date, but that gives a new lifetime at one whose own clock was ahead.

**What dates cannot settle.** Suppose that the clocks were six hours apart at the issue, and agree after both gateways have restarted. One was ahead
or the other behind, and the ledger and the clocks read the same in both cases. To keep both dates and take the later mends DURABLE-4 and
causes DURABLE-1, and the earlier does the opposite. For a session we take the earlier, as a new login does less harm than one that outlasts its time. We did for tokens too, until a dead clock battery ended sound ones ([DOCK-1](bugs/dock-1.md)).

We first assumed that whoever knows the age has also seen the clocks differ. But its reading of another's clock may be from before that one's restart. So a
gateway that knows the age also answers another's dispute, once it hears that one's clock agree. To answer at once would never end if it heard that one only through a third.
