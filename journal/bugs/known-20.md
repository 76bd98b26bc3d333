# KNOWN-20: The console shows late data as live

**State:** fixed

**Found by:** the audit.

**Showed:** A stream that was 1 s late from its first byte was "Live" in 50 looks of 50.

**Cause:** Delay was measured against the quickest frame of the connection, which was late too.

**Fix:** The first frame is dated by the request for the stream, and later ones by the first. The
OPC UA bridge had the same fault, and has the same fix.

**Test:** "takes frames for late if the very first was" in `console/test/freshness.test.ts`.

**Cost:** A page cannot tell which way the delay lies, so over a link with a round trip of more than
about 0.4 s it is never live for long.

**Attacked:** Only its own script was run again in a real browser, and passed; the code was read. Steps of the gateway's or the
browser's clock were not tried.
