# When a gateway's disk may go

The manual said to wait for `current` and `in_touch`, and then to give up the other gateway's disk. By that rule, independent tests lost
up to 77 entries of the trail ([TRACED-3](bugs/traced-3.md)), and all energy records ([STORED-1](bugs/stored-1.md)).
No flag that is read before the stop can be right, since the gateway goes on writing until then.

## The stop

| Option | Why not |
|---|---|
| Make `current` mean that the others have ours | It is stale as soon as it is read, and under load it is never true. |
| Wait only for peers that are connected | A peer that stalls for a second is not connected, and the gateway would exit with 0. |
| Exit with 1 whenever something is only on this disk | The last gateway of every orderly stop of a site would fail. |
| **Wait for peers that should be running** | Chosen. A peer that has said that it is leaving, or was never heard, is not one. |

So 0 means "handed over" only while another gateway runs, and the manual's steps say to keep one running. The messages between gateways
have two new keys, which 3bddfc9d ignores.

## Energy

Periods were copied only once they had ended, since each is asked for once. To wait for that would keep a restarted gateway
`catching_up` for up to ten minutes, and an upgrade waits for one. A separate flag would leave scripts that follow the old rule unsafe.

So a sweep copies periods as they stand, and leaves the mark of what is merged alone: the settled period is merged again later.
A running period waits half a second before it is merged. By then our own readings have passed the other's, and no time is booked twice.

The first design swept only after a restart or a lost link. That misses a gateway that was cut off from the hosts alone, so a
gateway that leaves sets off a sweep too, and stays until that is synced.
