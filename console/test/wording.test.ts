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

it("puts names for a gateway's numbers, but never for those that a person typed", async (test) => {
  const { fetchNames, withNames } = await import("../src/api/names");
  const names = { turbines: ["A01", "A02", "A03"], hosts: ["ctl-01"] };
  test.mock.method(globalThis, "fetch", () => Promise.resolve(new Response(JSON.stringify(names))));
  await fetchNames();
  const [first, second] = [
    "refused: locked by turbine 1 crew (a) divers (team 2) at turbine 2; host 0)",
    "refused: turbine 2 crew holds no lock on it; it is not locked",
  ];
  assert.equal(
    withNames(`1 saved; turbine 0 ${first}; turbine 1 ${second}; saved at [2]`, [0, 1, 2]),
    `1 saved; turbine A01 ${first}; turbine 1 ${second}; saved at [2]. By the gateway's count, ` +
      "turbine 0 is A01, 1 is A02, 2 is A03",
  );
  for (const reason of ["x); turbine 2 refused: at turbine 1 (", "); saved at [1]"]) {
    const lock = `locked by ann (${reason})`;
    const unlock = `1 saved turbine 2 at: x holds no lock on it; it is ${lock}`;
    assert.deepEqual([withNames(lock), withNames(unlock)], [lock, unlock]);
    const entry = `request 7f: turbine 0 refused: ${lock}`;
    assert.equal(withNames(entry, [0]), `request 7f: turbine A01 refused: ${lock}`);
  }
  assert.equal(
    withNames("1 refused: host 0 is busy; saved at [1,2]"),
    "1 refused: host ctl-01 is busy; saved at A02, A03",
  );
});
