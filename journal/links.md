# Refusing forged and replayed frames

**Problem.** Anyone on the network can record frames and send them again, to a node that has since restarted with an
empty disk and a clock that is a second off.

| Freshness by | Why not |
|---|---|
| A time stamp or cycle number | A starting node has no time yet, and learns it from these very frames. |
| A counter saved on disk | Disks come back old or empty, and a sync is too slow for the cycle. |
| DTLS or Noise sessions | They would do, but bring a handshake state machine, timers and allocation into the core, for secrecy that we do not need. |
| **Echoing the receiver's random incarnation** | Chosen. |

Each header already had to echo the last frame heard, to measure the round trip. Adding the incarnation to that echo
makes every frame the answer to a challenge. An unknown sender is sent a stateless challenge, so replays from old
incarnations can occupy no table. Challenges are spaced 2 ms apart on a link: unspaced, a flood of old frames would be
passed on to the peer, and would flush the send times that round trips are measured from.

The price is one exchange before a link delivers, and 81 bytes on every frame.

Tags are SipHash with a 128-bit result, from libsodium. Poly1305 is faster on long inputs but needs a fresh key for each
frame. Keys are per link and not per unit, so one replica cannot speak as another.

## A replay that was not a repeat

One seed in 216,000 missed a cycle under a flood of replays. A replica had been paused, and had lost some frames. The
flood brought them back a quarter of a second later, and the window let them in, rightly, as frames never seen. Their
stamps said that the sender was unsynchronized. The clock took that for its peers' present state, and dropped its
readings when they next said that they were synchronized. So a replay did change state. The clock now ignores any frame
that a later one has overtaken.
