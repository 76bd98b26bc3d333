# A driver that is not trusted with a deadline

An owner's driver could deliver a demand seconds late ([DEVICE-10](bugs/device-10.md)), and had no way to write `safe` values ([DEVICE-16](bugs/device-16.md)).

| Option for late demands | Outcome |
|---|---|
| tell the driver how long it has | tried first. It helps only a driver that obeys, and changed the interface's version, so that a rollback refused the driver |
| kill its process at the deadline | not enough: the kernel goes on sending from a dead process's socket |
| and reset its sockets just before | not tried: it misses one that the driver has closed after a timeout of its own, as libmodbus does |
| `TCP_USER_TIMEOUT` | not tried: it too must be set on each socket, and a segment is sent again before it acts |
| make each socket reset on close from its creation, and reset those with bytes left after a failed write | chosen, as `DemandGuard`. Without it, all three endings of the test's write leave the rest of the demand on its way |

The timer is the kernel's and its signal is `SIGKILL`, so neither a paused plant nor a driver that blocks signals delays it. Nothing outside a driver can help if it reports
success for a demand that it has only queued, or makes sockets without the C library. The header forbids both.

| Option for `safe` values | Outcome |
|---|---|
| pass them to `tidal_driver_write`, and then call the safe state | not tried: that feeds the watchdog, and must invent a brake and a torque for a device that may have braked by itself |
| a version 2, beside version 1 | tried first. Old drivers kept the bug, and 3bddfc9d refused new ones |
| one more function, under the same version | chosen. An old driver is refused if its map gives such values, and a new one loads in both releases |
