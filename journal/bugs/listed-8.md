# LISTED-8: A keyed order can apply twice

**State:** fixed

**Found by:** a review of the project's own record ([NEW-355](new-355.md), [KNOWN-5](known-5.md), [migration](../migration.md)).

**Showed:** Two bodies under one key, at gateways that were cut apart, were both `saved`. So was a retry after the cycles had gone back. By O2 a keyed order applies once.

**Cause:** The two bodies named different turbines, whose units share nothing, so no unit saw both claims. Claims were not bound to a generation.

**Fix:** A gateway that is alone first takes its claim to [one fixed unit](../plain-orders.md#keys-at-gateways-that-are-cut-apart), which admits only one gateway's. A claim names each unit's generation, and a retry in another only asks. A bare stop that is repeated is the same bytes as a new one, and to drop it could leave a turbine running, so it may still be made twice and says so.

**Test:** The trial `one_key_saves_one_body_at_gateways_that_are_cut_apart`, `IdempotencyKeys.AreSentByAGatewayThatIsAloneOnlyOnceTheArbiterHasSavedTheClaim` and `AKeyWhoseCyclesComeAgain.*`.

**Cost:** While a gateway is away, a keyed order takes one more round trip, and a revision of the lowest turbine. No key works while that turbine's unit is down as well.
