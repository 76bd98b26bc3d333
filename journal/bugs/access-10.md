# ACCESS-10: One request of an operator freezes a gateway for 9 s

**State:** fixed

**Found by:** the audit.

**Showed:** A list of 87,000 empty objects held up another operator's stop.

**Cause:** With a callback, the JSON parser searches the whole parent at the end of each object.

**Fix:** A body is refused at its 17th object. No route takes that many.

**Test:** `Accounts.ABodyOfManyObjectsIsRefusedBeforeItIsAllParsed`.

**Cost:** None.

**Attacked:** Bodies full of keys, lists, repeated turbines and digits, at three routes. None took
over 0.02 s.
