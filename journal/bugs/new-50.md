# NEW-50: A third gateway that is cut from the other two refuses a token that they have saved, and lacks their logbook entries

**State:** open, not reached

**Showed:** The promise check with three gateways had to excuse this (`may_lack` in `tests/promises/history.py`). C2 and A7
promise that what is `saved` holds at every gateway, and have no such exception. Two gateways are not affected.

**Cause:** `saved` means two disks. With three gateways those need not include the one that is asked, which then answers
401, as if it knew the token to be invalid.

**Fix:** None yet. It cannot honour what it has never seen. It could answer 503 while it is apart from two others, so that
the client asks one of those. Or `saved` could wait for every gateway. The judge's excuse should then go, and it is
also wider than C3's own exception.

**Test:** `tests/bugs/promises/repro/third_gateway_refuses_a_saved_token.py`, as an expected failure.

**Cost:** none
