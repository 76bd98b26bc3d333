# LISTED-46: Turbines wait for a person after an unwarned power cut, or while a gateway is away

**State:** open, tried

**Found by:** a review of the project's own record ([README.md](../../README.md), [export-without-guesses](../export-without-guesses.md)). It has been reproduced, as far as its test goes.

**Showed:** They also wait if no ledger has their export order. G2 would have a site come back by itself.

**Cause:** Nothing then proves that no stop, lock or limit was lost.

**Fix:** None is possible without breaking a promise. We considered letting a majority of the gateways vouch, and having `saved` need a majority too.

With two gateways, either must work alone, so there is no majority. With three, P16 lets any gateway's disk be empty or old. So the two that vouch may be the one that missed a lock and the one that lost it, while the third is away with the only copy. They then see just what they would see if there had been no lock. A latched stop may also have been seen by only one. So P16 waits for every gateway, and an engineer can leave one out by name.

Likewise, after a cut without warning, a turbine's disk is the same whether or not a stop latched in its last moment, so P15 waits for a person. G2 promises only that a machine which loses its disk catches up.

**Test:** `tests/open_bugs/cluster/one_absent_gateway_of_three_holds_the_farm.py`.

**Cost:** none
