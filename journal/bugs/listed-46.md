# LISTED-46: Turbines wait for a person after an unwarned power cut, or while a gateway is away

**State:** open, not reached

**Found by:** a review of the project's own record ([README.md](../../README.md), [export-without-guesses](../export-without-guesses.md)). It has been reproduced, as far as its test goes.

**Showed:** They also wait if no ledger has their export order. G2 would have a site come back by itself.

**Cause:** Nothing then proves that no stop, lock or limit was lost.

**Fix:** None yet. To try: let a majority of gateways vouch, and have `saved` need one.

**Test:** `tests/open_bugs/cluster/one_absent_gateway_of_three_holds_the_farm.py`.

**Cost:** none
