// The age of a frame, which needs no browser to judge.
import assert from "node:assert/strict";
import { it } from "node:test";
import { between, Freshness } from "../src/api/freshness";

const at = (time_ms: number) => ({ steady_ms: time_ms, wall_ms: 5_000_000 + time_ms });

it("takes a prompt frame for new, however far apart the two clocks are", () => {
  const freshness = new Freshness(at(0));
  freshness.written(100, at(0));
  assert.equal(between(freshness.written(200, at(100)), at(100)), 0);
});

it("takes a frame that waited in a queue for as old as it is", () => {
  const freshness = new Freshness(at(0));
  freshness.written(100, at(0));
  assert.equal(between(freshness.written(200, at(5100)), at(5100)), 5000);
});

it("takes frames for late if the very first was", () => {
  const freshness = new Freshness(at(0));
  assert.equal(between(freshness.written(100, at(1000)), at(1000)), 1000);
  assert.equal(between(freshness.written(200, at(1100)), at(1100)), 1000);
});

it("counts time asleep, and is not fooled by a clock that is set back", () => {
  assert.equal(between(at(0), { ...at(60_000), steady_ms: 10 }), 60_000);
  assert.equal(between(at(0), { ...at(-60_000), steady_ms: 2000 }), 2000);
});
