# Stretches of observed time

**Problem.** A period's row has sums of time and loss, and not when they came about. If two gateways each missed another part of a period, no rule on the two
rows gives their union ([HISTORY-1](bugs/history-1.md)).

| Option | Result |
|---|---|
| Take the row that observed longer | erases what only the other saw |
| Take the higher figure of each column | tried: two locks of 60 s counted as one, and a loss with two causes counted twice ([LOGBOOK-2](bugs/logbook-2.md)) |
| Cut the spans at each change of category | a turbine at its limit may change ten times a second, spans stay for 31 days, and the last release cannot write more columns |
| A table of stretches, kept only while a row is not whole | chosen |

**Rule.** A stretch ends with each stop or its end, after 20 s if a running turbine's category changes, and after 60 s in any case. So a downtime is exact to a
reading, and other times and losses are shared out evenly within at most a minute. A gateway adds what lies in the gaps that the other's spans have just filled. Each gap
is filled once, so to merge again adds nothing. If the other saw all that this one did, its row is taken whole, as before, and the two then agree exactly.
We wrongly took the longer row to have all the losses too. A gateway that has just started cannot charge the way back from a stop, so the higher total is kept ([WARDEN-4](bugs/warden-4.md)).
