# Auditing maintenance

The [audit](../tests/system/README.md) ran only `tidal up`, so it could not upgrade a site, rotate its keys or restore
it, and it never met TLS, a browser or an expired session. `maintenance_test.py` does these on a site of `tidal host`
processes. It was written from the documents alone. At the time of the runs below it was called `upkeep.py`, and
`faults_test.py` was `audit.py`.

## Choices

- **A second build** is the first with one byte of each ELF build id changed. That costs no compiling and exercises the
  entire procedure, but shows nothing about code that really differs.
- **TLS is tried without load.** At first the entire run was over TLS. The audit's clients open a connection for each
  call, and on six cores both gateways shared one: their queues of connections grew to 830 each, and handshakes took
  over 3 s. Real clients keep their connections.
- **Expiry.** We first stepped a running gateway's clock with libfaketime, and sessions lived on. That was no fault,
  since a step of the wall clock is meant to disturb nothing. Orders timed out too, but only because the kernel's stamps
  on datagrams had not moved. So gateways now *start* in the future.
- **The roll back ends half way.** A complete one took up to 5 s more, waiting for the lead to return to the preferred
  leaders, and this way the later steps meet a site of two builds.

## Can it fail?

| Broken by hand | Noticed as |
|---|---|
| a host undrained before its restart; the plant paused for 18 ms | restarted as a leader; one cycle missed in the upgrade |
| a compatible build passed off as another law | a restart asked for; admitted to its units |
| an intact keyring as the damaged one; the new keyring as the old; a kill during a step | accepted; admitted; a process restarted |
| a backup left intact, or made readable; a value, token and entry changed after the restore | each of them |
| `openssl s_server` as a gateway; the right authority as the wrong one; `site.key` on a host | each of them |
| no shifted clock; the site token not replaced | every credential outlives its expiry |
| everyone an engineer; the content security policy bypassed; a cookie; a logout that does not revoke the session | each of them |
| the nonce left out | four tokens |
| the build of 9665243 | an early start at units that lag; no answer to a Modbus write on SIGTERM |

Two checks passed when they should have failed, and were fixed. A `data:` page cannot embed any page from loopback, so
the console seemed safe from framing whatever it did. And a viewer's Drain button was looked for before the page had its
data.

## Found

A gateway that started with its wall clock 55 hours behind honoured a session that had ended two hours before, even
after its clock was put right. That is fixed, and `access.py` now tests it.

At 400 turbines (`upkeep.py --turbines 400`, one run, f667d0c), 568 gaps of one or two cycles came in 2.9 million
commands, with no longer gap, no stop and no lost setpoint. Eleven, all in the upgrade, had no detected stall, so that
run **failed**. None of those units had a replica down. Each gap came about 0.2 or 0.8 s after another host's restart,
mostly on cores that carried 70 replicas where others had 40. We have not traced it further. That run read each
replica's core only once, though replicas move, so it charged some stalls to the wrong ones; the audit now follows them.

That run also showed a check to be wrong. It demanded that every replica of the array be reintegrated at each restart,
which nothing promises, and a few on other hosts were not. It now demands, from the replicas' own records, that each be
reintegrated before the next of its unit is restarted.

An older check was wrong too. It once saw a gateway's revision go back, because it put two calls in order by their
estimated cycles, and the estimate had just moved by a third of a cycle. By the audit's own clock the lower revision
came first. It now goes by that clock.

## After a review

The new check of restarts missed each unit's first restart, its third replica, and a replica that had been reintegrated
and no longer was. It now also demands that both other replicas be reintegrated when the drain is granted, and must
notice forgeries of that. A stall of the replica that was stopped no longer excuses a missed cycle.

A replica was charged with an entire stall even if it was moved away at once, and with every core before it had pinned
itself. We now look every 10 ms instead of 100, and clip each charge to the time that the replica spent on that core. A
new affinity mask does not show that a thread has left, so we ask where it last ran. One charge is new: a stall that a
replica was seen to be moved into, for 2 ms or more. The plant's 26 cores at 400 turbines were thought to be those of
its other threads. On 4 and 8 cores, though, the many cores that excuse the plant each held a pinned real-time thread,
so that excuse stays as wide as it was.

`audit.py` and `upkeep.py` each passed three runs of three on a quiet 8-core VM, and on a 4-core one. Ten more runs
passed with each core seized for 3 to 40 ms about once a second. In nine of them clipping cut the time charged to
replicas by 36 to 46%; in the other, with 8 turbines on 4 cores, by nothing.

On the way we found that `events.csv` named the leader in its `drained` and `undrained` rows, and not, as documented,
the drained replica. The export is fixed.

## At 400 turbines

All on the VM that stalls. `audit.py --turbines 400` had no finding in five runs of five, the last two with the stricter
checks above.

| `upkeep.py --turbines 400` | |
|---|---|
| `f667d0c` | **Failed**: 11 short gaps with no stall seen, on cores that carried 73 replicas where others had 40. Hosts now spread them evenly. |
| `8bcf439` | No findings. |
| with the stricter checks | **Failed**: a stall stopped 13 turbines, and `tidal upgrade` halted after host 10, where the audit demands that it finish. It broke no promise. The audit keeps no message of the halt, so its cause is inferred. |

A run at the size of CI then failed in a stall too. `tidal upgrade` saw a host that was not reintegrated for a moment,
took it for one in trouble and restarted it first. It now waits up to two seconds for every replica to be reintegrated
before it chooses. And the audit was wrong to demand that an upgrade finish when a turbine has stopped: the manual says
that it halts, and is run again. The audit now runs it again, and checks that there was a stop.

After both changes (`e5a3730`), `upkeep.py --turbines 400` had **one finding, which stands**: host 33 was shown as
leading when it was restarted. Amid stalls, its drained replica of turbine 53 had taken over 60 ms before, and was
handing back. A drained replica may lead as a last resort, and `tidal upgrade` does not check again before it restarts.
No cycle was missed without a stall. It has [since been fixed](stale-status.md).
