# DOCS-1: With six tabs open, the console cannot send a stop or a lock

**State:** fixed

**Found by:** the audit.

**Showed:** Six tabs said "Live", and a lock or a stop got no answer.

**Cause:** Each tab held a connection for its stream, and a browser allows six to one host.

**Fix:** A tab passes its frames to the others over a BroadcastChannel, and opens a stream only
while it gets none. Of two that both have one, one gives it up. That needs no leader to be elected,
and no change to the gateway.

**Test:** "sends a lock and a stop with eight tabs open, and keeps them all live" in
`console/test/gateways.test.ts`.

**Cost:** When the tab with the stream is closed, the others can be stale for a moment.

**Attacked:** Chromium froze five tabs in turn, each while it had the stream. They kept their
connections, and the sixth said "Live" but could send nothing. A tab now closes its stream as it is
frozen: "gives up its stream's connection before the browser freezes it".
