// Which gateway a page turns to, which needs no browser to judge.
import assert from "node:assert/strict";
import { it } from "node:test";
import "./page";

const { betterInformedThan, gateways, get } = await import("../src/api/gateways");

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

it("goes on to the next gateway when a proxy answers in place of the first", async (test) => {
  for (const page of ["<h1>Bad Gateway</h1>", '{"message": "no upstream"}', '{"detail": "none"}']) {
    test.mock.method(globalThis, "fetch", async (url: string) =>
      url.startsWith("proxy") ? new Response(page, { status: 502 }) : new Response("7"),
    );
    gateways.value = ["proxy", "second"];
    assert.equal(await get("/cycles"), 7);
  }
});
