# NEW-40: A client can choose an id whose receipt is that of another request

**State:** fixed

**Found by:** a developer who fixed or attacked another bug.

**Showed:** In a unit test. With one particular id, requests that differed in their expiry had one receipt,
so the second would be answered "saved" and not applied. The id of a keyed stop follows from its account,
key and body, so an operator who guesses the key could aim at that stop's receipt. That was not carried out.

**Cause:** A receipt was an XXH3 hash of what the client sends, and XXH3 does not resist forgery.

**Fix:** A receipt is made with SipHash. Its key is public, since replicas share no secret of their own, but
no way is known to hit a given 64 bits of it that is faster than trying.

**Test:** `RequestConditions.AClientCannotChooseAnIdThatGivesTwoRequestsOneReceipt`.

**Cost:** A slower hash for each look-up of a waiting request; not measured. In format 10 a receipt is the
id itself, so keys must be hard to guess there.

**Attacked:** No forgery of a receipt was tried; that code was only read. With real processes, one id with two expiries and two
bodies gave two revisions, each truly applied.
