# Reaching a sound gateway

## The problem

The console had three ways to send a change, and only that for setpoints was hedged. With its gateway paused, a lock waited 10 s and an export
limit 20 s, and neither was made. A login took 16 s. On the command line, a cut-off gateway's login or a proxy's error kept a stop from the other gateway.

## When to ask the next gateway

| Option | Next gateway after | Why, or why not |
|---|---|---|
| at the timeout | 10 to 20 s | too late for a lock |
| as for setpoints | 0.15 s | a sound gateway may take longer over these, and they have no id, so they would often be made twice |
| when a quick read goes unanswered | 1.3 s | chosen |

console/src/api/hedge.ts now sends all that is safe to repeat. What makes a copy harmless travels in it: an id and an expiry, a last cycle, or the
export order that it replaces. A change with none of those still goes to one gateway.

## Telling a proxy from a gateway

The body cannot tell, since both may use RFC 9457. A new header would make every gateway of the last release look like a proxy. All releases send
`Vary: Origin`, which a proxy must pass on, so a 5xx without it counts as silence. Demanding it even of an answer with the turbines' results was
wrong: that threw away outcomes which no proxy makes up. A proxy that adds the header to its own problems was still taken for a gateway,
and so was any that answered 400, 401 or 429 in JSON: of eight statuses, seven kept a stop, a lock or a lower limit from the sound gateway.

So an order no longer asks who answered. It goes on after anything but its result. The one refusal that ends an export order is 409, because the
next gateway may lack the newer order that caused it. Who answered now decides only between "refused" and "unknown", by a member that a gateway
adds to its problems. The command line still reads `Vary` for reads and maintenance, since `tidal upgrade` needs the last release's 503s.

## A Modbus block that is partly known

A third quality, 2, for a turbine would have kept its good values readable. It was built and taken out again: a site that tests `Q` against 0 would
read 0x8000 as an order to run. So `Q` is 0, and only the state, the stop's cause and the counters remain.
