// What people type stays as typed, what is shown can be found, and one fact hides no other.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./array";
import { button, logIn, panel } from "./browser";
import { array, loggedInPage, useNamedArray } from "./fixture";

const goTo = (page: Page, name: string) => page.getByRole("navigation").getByText(name).click();

describe("the console's texts", () => {
  useNamedArray();

  it("keep a logbook's draft through other pages and a reload, for its author only", async () => {
    const page = await loggedInPage("olga", "logbook");
    const turbine = panel(page, "New entry").getByPlaceholder("Turbine");
    await page.getByLabel("Text").fill("Divers at 14:00");
    await turbine.fill("A02");
    await goTo(page, "Alarms");
    await page.reload();
    await panel(page, "Alarms").waitFor();
    await goTo(page, "Logbook");
    assert.equal(await page.getByLabel("Text").inputValue(), "Divers at 14:00");
    assert.equal(await turbine.inputValue(), "A02");
    await button(page, "Log out").click();
    await logIn(page, "erin");
    await goTo(page, "Logbook");
    assert.equal(await page.getByLabel("Text").inputValue(), "");
  });

  it("keep the words that are added while an entry is written", async () => {
    const page = await loggedInPage("olga", "logbook");
    const text = page.getByLabel("Text");
    await page.route(
      "**/logbook?call=*",
      async (route) => {
        await text.fill("Divers are in. Boat stands by");
        await route.continue();
      },
      { times: 1 },
    );
    await text.fill("Divers are in.");
    await button(page, "Write").click();
    await page.getByRole("cell", { name: "Divers are in." }).waitFor();
    await eventually("the rest", async () => (await text.inputValue()) === "Boat stands by");
  });

  it("let a logbook's entry be found by its turbine's name", async () => {
    await array.call("/logbook", { text: "Gearbox is noisy", turbine: 3 });
    await array.call("/logbook", { text: "Seal replaced", turbine: 2 });
    const page = await loggedInPage("olga", "logbook");
    await page.getByText("Seal replaced").waitFor();
    await page.getByLabel("Search the logbook").fill("a04");
    await page.getByText("Seal replaced").waitFor({ state: "detached" });
    await page.getByRole("row", { name: "A04 Gearbox is noisy" }).waitFor();
  });

  it("give a request that went to two gateways one row, with its best outcome", async () => {
    const copy = { who: "olga", action: "restart", turbines: [0, 1], utc_ms: 0, cycle: 1 };
    const entries = [
      { ...copy, id: "2", outcome: "unknown", detail: "request a1: 2 unknown: no safe stop" },
      { ...copy, id: "1", outcome: "partial", detail: "request a1: 1 saved; saved at [0]" },
      { ...copy, id: "0", outcome: "refused", detail: "request b2: 2 refused" },
    ];
    const page = await loggedInPage("olga", "audit", (page) =>
      page.route(/api\/v1\/audit/, (route) => route.fulfill({ json: { entries } })),
    );
    const rows = page.locator("tbody tr");
    await rows.first().waitFor();
    assert.equal(await rows.count(), 2);
    await page.getByRole("searchbox").fill("sent 2 times");
    await page.getByText("request b2").waitFor({ state: "detached" });
    await rows.getByText("Partial; sent 2 times").waitFor();
  });

  it("say that a turbine is stopped, though it has lost a replica", async () => {
    await array.call("/setpoints", { turbines: [5], run: false });
    const page = await loggedInPage("olga", "turbine/5");
    array.signal("STOP", "turbine 5 seat 0");
    await page
      .getByTestId("state")
      .getByText(/^(Stopping|Switched off), 2 of 3 replicas/)
      .waitFor();
  });
});
