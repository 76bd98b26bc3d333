# Demands and readings on one connection

A device's watchdog needs a demand every 200 ms, and its values go stale after 100 ms. Four bugs came from serving one of those times at the
other's cost: [DEVICE-12](bugs/device-12.md), [READINGS-1](bugs/readings-1.md), [RETEST-13](bugs/retest-13.md) and [CONNECT-2](bugs/connect-2.md).

| Option | Outcome |
|---|---|
| write only between polls | 290 ms between demands, with 50 inputs and replies of 5 ms |
| give writes at most half of the time | over 220 ms between demands that take 110 ms |
| a second connection for writes | not tried: it would fail with a PLC that takes only one |
| shorter defaults | not tried: a map with a long `timeout_ms` would still starve its watchdog |
| give each request the time that both limits leave | chosen, as `RequestSchedule` |

In virtual time, with the example's map and replies of 1 to 25 ms, one lost read now leaves at most 180 ms between demands, and no value older than 175 ms.
An alarm needs 200 ms. `tidal-turbine check` runs the same schedule on the times that it measured.

We first let a read wait for its whole timeout while no demands came. A reply that was lost just before the first demand then held that up for 3 s.
So only a read that follows a failed poll gets it.

Giving up a reply meant connecting anew, and we took that for quick. With a PLC that takes 120 ms to accept, it tripped the watchdog, and the next write's own
100 ms then cut each new connection short. Now a new connection gets 200 ms, and one that took 20 ms longer to open than a reply takes is kept through one missing reply.
Keeping every connection was not tried: a new one is the only way past a server's thread that hangs.
