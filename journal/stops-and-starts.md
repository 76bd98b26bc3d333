# A stop that an earlier order undid

A stop was answered as saved, and the turbine then ran, on an order that had been sent before the stop. A stop bypasses
every queue, so it overtakes whatever waits: for its key, for its start cycle, or in a paused gateway. The only defence
was a mark on the orders that one replica held at that moment.

Real processes, `tidal up --turbines 24 --hosts 6`, on a shared machine with 32 cores. A script sent the calls over HTTP
and paused gateway 0 with SIGSTOP; the second column was the same in two runs.

| The turbine ran after its stop | de00389 | Now |
|---|---|---|
| run with a key, stop 3 ms later | 24 of 24 | 0 of 24 |
| run 26 cycles ahead, 63 limits, stop | 10 of 10 | 0 of 10 |
| run held by a paused gateway: new connection; kept alive; then closed; then pipelined | 12 of 12 | 0 of 12 |
| the same, and repeated at the other gateway: by id; by key | 6 of 6 | 0 of 6 |
| the same, by Modbus | not run | 0 of 3 |

An order sent straight after the stop's answer was still saved: 400 of 400 times over both gateways, 24 of 24 by Modbus,
10 of 10 with `tidal set`. Through a gateway that was killed just after the stop, and asked as soon as it listened
again, 3 of 3 were saved in one run and 2 of 3 in the last. Such a gateway has missed the news of the stop, and at that
time dated it from the age in a later report. That erred late by some 20 ms and an eighth of the age, so an order that
came sooner was refused.

## A second look, by someone else

Another script, on the same size of array, with 300 power limits a second spread over both gateways and all turbines
unless the row says otherwise.

| The turbine ran after its stop | de00389 | Now | Now, over TLS |
|---|---|---|---|
| stop 0 to 30 ms after the run: plain, kept alive, pipelined, keyed, for eight turbines | 42 of 96 | 0 of 96 | 0 of 96 |
| run held by a paused gateway, in eleven ways (de00389 without the load) | 88 of 88 | 0 of 88 | 5 of 264 |
| all the load on that turbine, where the run expires in the queue | 0 of 36 | 0 of 36 | not run |
| keyed run unread behind a slow request, then repeated at the other gateway (no load) | not run | 4 of 4 | not run |

All nine are repeats under a key whose first attempt no gateway had read: see what is left, below. Over TLS that attempt
was still in its handshake when its gateway woke and answered the other. The simulator never does this, because its
gateways read their calls before they exchange keys.

A run straight after the stop's answer was saved 384 of 384 times, and 28 of 28 after controllers had started again. A
gateway that had just started saved 48 of 48 whose stop was half a second old, and refused all 96 that came within 25 ms
of theirs. Over TLS, with a client that was slow in its many handshakes, 40 of 384 were refused on connections opened
just before the stop, as the rule intends. In another run 2 of 64 were refused on connections opened after it, because a
connection was dated up to a tick early. It is now dated by the stamp of its first bytes. Believing that stamp only
within a tick of the connection still left 5 of 128 refused; cutting it back to that tick left none of 128.

## The rule

The setpoint state names its newest stop. An order to run or restart is taken only if it names the same one, and a
gateway names a stop only if two disks held it before the order reached the socket.

| How to name a stop | Bytes in a full proposal | |
|---|---|---|
| its revision | 24 | lost disks give the same revision to another stop |
| generation and revision | 48 | correct |
| 32 bits of its cycle, compared for equality | 12 | chosen: cycles never go back |

**Refusal waits for the expiry.** The first plan was to refuse at once, as for a conflict. But two gateways can send one
id, and only one of them know of the stop, so a final refusal could have been false. Waiting costs the client half a
second, and needs no new argument about cold starts.

**When did it arrive?** The last time that the event loop saw the socket empty is up to one polling period of 1 ms too
early, and `TCP_INFO` is right only to a kernel tick. Either would refuse the order that follows a stop's answer at
once. `SO_TIMESTAMPNS` is exact, but segments that wait in a socket are merged under the newest stamp. So it is believed
only if nothing followed the request, and the coarser times stand in otherwise.

**Who knows of the stop?** Each replica tells every gateway as soon as its disk has one, before it answers the gateway
that asked. Reports repeat that, for gateways that missed it.

## Related bugs

- A restart that named no stop was given whichever had latched when the gateway got round to it.
- A client's repeat at the other gateway arrived after the stop, and looked like a new order.
- We thought that a key's claim dated all its repeats. The campaign found otherwise in 19 of 1,500 seeds. Of 16 failures
  that we looked at, 14 began with a gateway that had just started, answered `key_unchecked` and claimed nothing. Later,
  seed 10836 had a gateway wake and confirm another's claim before it had made its own. A gateway now records a key in
  the ledger as soon as it reads it.
- Over TLS, a paused gateway holds up the handshake, so the request itself arrives late. One that follows a slow
  handshake at once is dated by its connection.

## Cycles are no measure of time

`tidal campaign --seeds 5130270105000000..5130270105102399` on 8ea6546 failed in 1 of 102,400 seeds: 5130270105102327.
We suspected a leader whose clock had stepped back by 320 ms. The trace showed otherwise. Turbine 0's clock had stepped
forward by 986 ms, and a gateway that had just started had heard only of that turbine. It took turbine 1 to be at cycle
287 too, where it was at 189, and dated a keyed order to run by that. The repeat, 330 ms later at the other gateway, so
counted as new, and lifted a stop that was saved in between.

Three more places turned cycles into time: a retry by id was dated by its expiry, an operator's stop by the cycles that
its replicas had closed since, and a safe stop by the turbine's. Each now has a test that failed. No margin would cover
them, since a clock can step by any amount.

Now nothing is dated by cycles. A stop is known from when its news arrives, and a repeat carries the stops that its
first attempt knew.

| What a retry by id could carry | |
|---|---|
| nothing | it could start no turbine that had ever been stopped |
| `if_revision` | `tidal set --run` would conflict with a stop that it follows at once, as the status lags |
| `known_stops`, copied from `/cycles` | chosen: the command line makes that call anyway |

Under a key, each attempt records in the ledger what was known when it arrived, and the key undoes only what all those
records have in common. A claim by an older build has no such list, and undoes nothing.

| In virtual time | 8ea6546 | Now |
|---|---|---|
| 1,500 biased scenarios that broke P3 | 39 | 0 |
| requests saved in them | 667,662 | 665,829 |
| `tidal campaign --seeds 4244916086505472..4244916086513471`, failed | not run | 0 of 8,000 |

A script wrote the biased scenarios for `tidal sim`: 12 s, two turbines, 15 races a second, and a fault every 20 to
600 ms. Three faults in ten paused a gateway, two killed one, four stepped clocks by 50 ms to 1 s, and one made two
hosts' clocks 5% fast.

The price is that a gateway which has just started lifts no stop, however old, until two replicas have reported to it.
So the 48 of 48 above, like all the figures from real processes, are from before this change. The console sends no
`known_stops`. Its orders to run name their revision, but a restart that it repeats at a second gateway is refused if an
operator has ever stopped that turbine.

## A first attempt that is lost late

`tidal campaign --seeds 2964620147951378` on 3081a62 broke P3. A keyed order to run waited at a paused gateway, and a
stop was saved 10 ms later. The second attempt went to a gateway that had just started, which recorded the stop as known
and answered `key_unchecked`. Then both lost power, with the first attempt still unread, and the third attempt lifted
the stop. We suspected a lost ledger entry, but no gateway had ever seen anything from before the stop. This is the gap
below. The simulator's operators missed it, because they had recorded the first attempt's date with the second's answer.
That record now waits until the first attempt is read or lost, or the key is answered again.

Reading the code for this showed a real hole beside it. `busy` was answered at once, and `key_unchecked` after at most
5 ms, whether or not a disk had the entry. Both now wait for the ledger, as a claim does. The simulator cannot show
this, since its entries are on disk at once.

## A stop that expired in an outage

A request lives for 45 cycles, and an outage may be ridden through for a second. A stop that was sent in between was
refused, and the turbine then ran again by itself.

| Option | |
|---|---|
| a longer lifetime for stops | A unit takes a request only in the last 50 cycles before its expiry. More needs longer receipts, and a new frame version. |
| hold the stop until a report shows a majority | Up to ten cycles late, and no help to a stop that was sent before the outage showed. |
| the same id with a later expiry | An answer names only the id. A late `expired` for the old request would refuse the new one, which might then apply. |
| a new id once the old has expired | Chosen. The gateway does it for its own ids, and the command line for its. |

A gateway also waits 1.2 s for a stop's answers, not 0.9 s, and refuses no stop without sending it, unless the turbine
is latched. So a stop for a unit that stays away is now `unknown` in the first second, not `no_majority`. A keyed stop
is left for its client to repeat: two gateways would have to agree on the new expiry, and a stop waits for no ledger.

`Stops.OutlastAnOutageThatIsRiddenThrough` has 36 outages of 480 to 930 ms, in virtual time. Before, 142 stops were
refused and one was unknown. Now all are saved. Half the generated scenarios with races send their stops without an id,
and `tidal campaign --count` passed 15,000 fresh seeds.

The console already sent a failed stop again, without an id, and to a second gateway if the first was slow. It took one
gateway's `expired` as final while the other's request could still apply. It no longer does.

## What is left

A gateway that is killed before it writes a key down leaves no trace of the first attempt. Nor does one that answers the
other gateway before it reads its own socket. A key does not say when it was first used, so the repeat counts as a new
order, and the simulator's operators record it as one. `if_revision` closes that gap. An isolated gateway must assume
the worst, so while another is down a keyed order lifts no newer stop without `if_revision`.

The checker compares every order to run with the stops that, by its client's record, were sent after it
(`check_starts`). Four generated scenarios in ten have races, most with paused gateways.
