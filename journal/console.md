# The console: never show old data as current

**What is current.** The obvious rule, "stale if nothing has arrived for a while", takes a burst of old frames for live
data, as after a tab has slept or a network has queued. Comparing a frame's time with the browser's needs the two clocks
to agree. So the quickest frame of a connection sets their offset, and each other frame is as old as it falls behind
that one. A delay from the first frame on went unseen, until [KNOWN-20](bugs/known-20.md). Pages get the frame through one value,
which is empty once it is 0.7 s old, so no page can forget to check.

With a gateway paused under a page, the mark came after 649 ms at 400 turbines and 749 ms at 12, and the page was live
from the other gateway after 1.32 and 1.39 s (one run each). The tests check the one-second bound on a fake clock,
because this machine's stalls would make a timed test flaky.

**Retries.** The gateway offers an `Idempotency-Key`, or an id with an expiry cycle. We took the second: with a key
alone, a gateway that hangs with a request may apply it on waking, long after the operator has moved on. The page names
the start cycle too, so that two gateways cannot name different ones. The price is that changes expire on a link slower
than about 400 ms. We first overlooked that this applied to stops as well; a stop that fails is now sent again with no
expiry.

Our first version never said `first_attempt`, to keep retries simple. One unit without a majority then kept an
array-wide change pending until both gateways had given up on it, and came out as unknown, where the gateway could have
refused it at once.

We also named a start 30 cycles ahead and asked the next gateway after 150 ms, believing that the answer comes when the
change is saved. It does, but a unit decides a timed change only just before its start: answers took 270 ms, and every
array-wide change went to both gateways. A browser test found it, as two lines in the audit trail. The start is now 18
cycles ahead, and the first gateway has until after it.

**One file.** Script, style and font are inside the page, 208 kB in all. It needs nothing more from the gateway that
served it, and its policy allows one script, by its hash.

**Plain elements for the grid**, not a canvas, because they bring focus, selection and screen readers with them. Drawing
400 cells ten times a second took 23% of the browser's main thread, without a GPU, so we did not build the canvas.

**Old tools on purpose.** Debian 12 has Node 18, which the newest playwright-core refuses; 1.56 runs on it and still
drives Chromium 156.
