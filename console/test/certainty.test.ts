// What a refusal proves once a second gateway has been asked, which needs no browser to judge.
import assert from "node:assert/strict";
import { it } from "node:test";
import { isSettled, moreCertain, type Outcome } from "../src/orders/certainty";

it("lets a unit's refusal for a lock stand, and not a gateway's own", () => {
  const byUnit: Outcome = { turbine: 0, outcome: "refused", reason: "locked" };
  const byGateway: Outcome = { ...byUnit, unsent: true };
  const lost: Outcome = { turbine: 0, outcome: "unknown", reason: "no_gateway" };
  assert.ok(isSettled(byUnit, false, true));
  assert.ok(!isSettled(byGateway, false, true));
  assert.equal(moreCertain(byGateway, lost, true), lost);
});
