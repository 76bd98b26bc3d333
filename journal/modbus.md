# Modbus on a thread that may not wait

**Problem.** libmodbus does its own I/O. It waits for the rest of a frame, sleeps before some refusals, and uses
`select`, which cannot hold a descriptor above 1023. A gateway has one network thread, and may have hundreds of streams
open.

We weighed three ways, and built only the last:

- **A process of its own** keeps descriptors low. But one slow client would still hold up the other Modbus clients, and
  it would need a token and its own copy of the array's state.
- **A thread for each client** fixes the waiting and not the descriptors, and needs locks on the view.
- **The library as a codec.** Asio collects an entire frame, and libmodbus reads it from a private socket pair that was
  made at start-up. It never sees a client. That costs a few system calls a request.

A write becomes the HTTP call that an operator would make, inside the process. So there is no second implementation of
ranges, roles and the audit trail.

Modbus has no passwords, so all clients together get 4,000 turns of the thread a second. One run of 4 s each, at 400
turbines on the development VM, with one well-behaved client of each kind:

| | Gateway's cores | HTTP, median and p99 | Modbus, median and p99 |
|---|---|---|---|
| no hostile client | 0.20 | 0.7 and 1.6 ms | 0.3 and 0.6 ms |
| 24 clients asking flat out, and up to 500 half-sent frames a second on new connections | 0.53 | 0.8 and 2.1 ms | 6.4 and 8.4 ms |

So a request costs about 90 µs, several times our guess of 15. Without the limit, such clients could have taken the
entire thread.

What it does not do: 32 hostile clients that each send a valid frame can push out a well-behaved one that polls more
slowly. It can connect again at once. The remedy is the network, not the server.
