# ACCESS-1: One request without a token kills a gateway

**State:** fixed

**Found by:** the audit.

**Showed:** A chunked request whose last bytes came apart, or whose trailer was long, aborted the
process. A chunk's first line could fill the memory.

**Cause:** Beast 1.81 bounds neither, asserts on the split, and throws from a handler outside the
connection's coroutine.

**Fix:** Beast reads only the header of such a request, and `ChunkedBody` decodes the rest within
fixed bounds, so clients that send chunks still work. A route that throws costs only its own
connection. An exception from a library's handler is logged, and the loop goes on. One from the
gateway's own turn still ends it, as its state could not be trusted.

**Test:** `HostileInput.*` sends sound and damaged requests through a real socket, split at random
from a fixed seed. It aborted before the fix. No known input reaches the last catch in `serve.cpp`,
so that has no test.

**Cost:** None.

**Attacked:** Huge lengths, both framings at once, endless trailers and extensions, folded and split
headers, and 2,500 damaged requests in pieces. The gateway lived, and its memory did not grow.
