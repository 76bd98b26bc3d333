// Which gateway a page turns to, which needs no browser to judge.
import assert from "node:assert/strict";
import { it } from "node:test";
import "./page";

const { betterInformedThan, gateways } = await import("../src/api/gateways");

it("finds a gateway that hears more turbines, and stays with one that hears as many", async (test) => {
  const unheard: Record<string, number[]> = { first: [0, 1], second: [1] };
  test.mock.method(globalThis, "fetch", async (url: string) => {
    const its = unheard[url.split("/")[0]!];
    if (!its) throw new Error("no answer");
    return new Response(JSON.stringify({ cycles: [9, 9], unheard: its }));
  });
  gateways.value = ["first", "hung", "second"];
  assert.equal(await betterInformedThan("first"), "second");
  unheard.first = [0];
  assert.equal(await betterInformedThan("first"), undefined);
});
