// Outcomes in an operator's words, which need no browser to judge.
import assert from "node:assert/strict";
import { it } from "node:test";
import type { Progress } from "../src/orders/orders";
import "./page";

const { verdictOn } = await import("../src/orders/wording");

it("gives a conflict's present value in a sentence of its own after the gateway's advice", () => {
  const conflict: Progress = {
    turbine: 0,
    outcome: "refused",
    reason: "conflict",
    current: { revision: 4, power_limit_w: 200_000 },
  };
  assert.equal(
    verdictOn(conflict).text,
    "Conflict: someone else changed this value first, to 200 kW. Yours was not applied",
  );
  assert.equal(
    verdictOn({ ...conflict, detail: "look at the turbine again" }).text,
    "Conflict: look at the turbine again. It now has 200 kW. Yours was not applied",
  );
});
