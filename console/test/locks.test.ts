// Maintenance locks, as two people at two consoles use them.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Page } from "playwright-core";
import { button, cell, panel } from "./browser";
import { array, loggedInPage, statusOf, useLiveArray } from "./fixture";

const locks = (page: Page) => panel(page, "Maintenance locks");

async function lock(page: Page, reason: string) {
  await button(locks(page), "Lock").click();
  const dialog = page.getByRole("dialog");
  await dialog.getByText("does not replace physical isolation").waitFor();
  await dialog.getByLabel("Reason").fill(reason);
  await button(dialog, "Lock").click();
  await page.getByText("has confirmed your lock").waitFor();
}

describe("maintenance locks", () => {
  useLiveArray();

  it("keep a turbine stopped until the last is removed, and say whose they are", async () => {
    const olga = await loggedInPage("olga", "turbine/2");
    const erin = await loggedInPage("erin", "turbine/2");
    const vic = await loggedInPage("vic");
    await lock(olga, "gearbox oil change");
    await lock(erin, "divers at the rotor");
    await cell(vic, 2).locator(".padlock").waitFor();
    assert.equal(await cell(vic, 1).locator(".padlock").count(), 0);
    await locks(olga).getByText("divers at the rotor").waitFor();
    assert.equal(await button(olga, "Remove the lock of erin").count(), 0);

    await button(erin, "Remove the lock of olga").click();
    await erin.getByLabel("Why you remove").fill("she has gone home");
    await button(erin.getByRole("dialog"), "Unlock").click();
    await locks(olga).getByText("gearbox oil change").waitFor({ state: "detached" });
    await button(olga, "Run").click();
    await button(olga, "Confirm").click();
    await olga.getByText("Refused: locked by erin (divers at the rotor)").waitFor();

    const { known_stops } = await array.call("/cycles");
    const unlock = erin.waitForRequest((request) => request.url().includes("/unlock?"));
    await button(erin, "Remove the lock of erin").click();
    await button(erin.getByRole("dialog"), "Unlock").click();
    const operatorsStop = (known: string) => known.split(":")[0];
    assert.deepEqual((await unlock).postDataJSON().known_stops?.map(operatorsStop), [
      operatorsStop(known_stops[2]),
    ]);
    await cell(vic, 2).locator(".padlock").waitFor({ state: "detached" });
    assert.equal((await statusOf(2)).run, false);
  });

  it("are not removed by a dialog that shows an earlier one", async () => {
    const erin = await loggedInPage("erin", "turbine/0");
    const olga = await loggedInPage("olga", "turbine/0");
    await lock(olga, "oil change");
    await button(erin, "Remove the lock of olga").click();
    await erin.getByLabel("Why you remove").fill("she has gone home");
    await button(olga, "Remove the lock of olga").click();
    await button(olga.getByRole("dialog"), "Unlock").click();
    await locks(olga).getByText("oil change").waitFor({ state: "detached" });
    await button(olga, "Lock").click();
    await olga.getByLabel("Reason").fill("divers");
    await button(olga.getByRole("dialog"), "Lock").click();
    await locks(olga).getByText("divers").waitFor();
    await button(erin.getByRole("dialog"), "Unlock").click();
    await erin.getByText("has locked it again meanwhile").waitFor();
    assert.equal((await statusOf(0)).locks?.[0]?.reason, "divers");
  });

  it("are not removed through a gateway that has missed their renewal", async () => {
    await array.call("/lock", { turbines: [1], holder: "olga", reason: "oil change" });
    const old = (await statusOf(1)).locks?.map((one) => ({ ...one, may_be_outdated: true }));
    const erin = await loggedInPage("erin", "turbine/1");
    await erin.route("**/turbines/1", async (route) => {
      const response = await route.fetch();
      await route.fulfill({ response, json: { ...(await response.json()), locks: old } });
    });
    await button(erin, "Remove the lock of olga").click();
    await erin.getByLabel("Why you remove").fill("she has gone home");
    await array.call("/lock", { turbines: [1], holder: "olga", reason: "divers" });
    await button(erin.getByRole("dialog"), "Unlock").click();
    await erin.getByText("locked or stopped again meanwhile").waitFor();
    assert.equal((await statusOf(1)).locks?.[0]?.reason, "divers");
    await erin.unrouteAll({ behavior: "wait" });
  });
});
