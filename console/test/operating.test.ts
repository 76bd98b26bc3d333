// An operator's work on a healthy array.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Locator } from "playwright-core";
import { eventually, password } from "./array";
import { button, cell, logIn, panel, setPowerLimit } from "./browser";
import { array, loggedInPage, statusOf, turbines, useLiveArray, visit } from "./fixture";

describe("at a healthy array", () => {
  useLiveArray();

  it("lets in only the right password, and stays logged in over a reload", async () => {
    const page = await visit();
    await logIn(page, "olga", "not the password");
    await page
      .getByRole("alert")
      .getByText(/password/)
      .waitFor();
    await page.getByLabel("Password").fill(password);
    await button(page, "Log in").click();
    await cell(page, 5).waitFor();
    await page.reload();
    await button(page, "Log out").click();
    await button(page, "Log in").waitFor();
  });

  it("follows a curtailment of the array from confirmation to applied, and audits it", async () => {
    const page = await loggedInPage("olga");
    await button(page, "All").click();
    await page.getByLabel("New power limit").fill("300");
    await button(page, "Set power limit").click();
    await page.getByRole("dialog").getByText("500 kW").waitFor();
    assert.equal((await statusOf(0)).power_limit_w, 500_000);

    await button(page, "Confirm").click();
    await panel(page, "Your changes")
      .getByText(/^Applied from cycle [\d,]+$/)
      .click();
    await page.getByRole("dialog").waitFor();
    const outcomes = await page.getByRole("cell", { name: "Applied" }).allTextContents();
    assert.equal(outcomes.length, turbines);
    assert.equal(new Set(outcomes).size, 1, "one start cycle for all");
    assert.equal((await statusOf(5, 1)).power_limit_w, 300_000);

    await button(page, "Close").click();
    await page.getByRole("link", { name: "Audit" }).click();
    await page.getByRole("row", { name: /olga.*Turbines 0–5 500 kW 300 kW Saved/ }).waitFor();
  });

  it("shows a conflict to the second of two operators who edit one value", async () => {
    const [first, second] = [
      await loggedInPage("erin", "turbine/1"),
      await loggedInPage("olga", "turbine/1"),
    ];
    await second.getByLabel("New power limit").fill("100");
    await setPowerLimit(first, 200);
    await panel(second, "Setpoints").getByText("200 kW").waitFor();
    await button(second, "Set power limit").click();
    await button(second, "Confirm").click();
    await second.getByText(/Conflict: .* to 200 kW/).waitFor();
    assert.equal((await statusOf(1)).power_limit_w, 200_000);
  });

  it("names the generation beside each revision that it relies on", async () => {
    await array.call("/setpoints", { turbines: [1], run: false });
    const { generation } = await statusOf(1);
    assert.ok(generation);
    const page = await loggedInPage("erin", "turbine/1");
    async function confirmedGenerations() {
      const sent = page.waitForRequest((request) => request.method() === "POST");
      await button(page, "Confirm").click();
      return (await sent).postDataJSON().if_generation;
    }
    await button(page, "Run").click();
    assert.deepEqual(await confirmedGenerations(), [generation]);
    await page.getByText(/^Applied/).waitFor();
    await page.getByLabel("New power limit").fill("100");
    await button(page, "Set power limit").click();
    assert.deepEqual(await confirmedGenerations(), [generation]);
    await page
      .getByText(/^Applied/)
      .nth(1)
      .waitFor();
  });

  it("stops without confirmation, despite an open dialog and a pending change", async () => {
    const page = await loggedInPage("olga", "turbine/2");
    await page.route(
      "**/setpoints?*",
      (route) => route.request().postData()?.includes("power") || route.continue(),
    );
    await setPowerLimit(page, 100);
    await page.getByText("Pending").waitFor();
    await page.getByLabel("New speed limit").fill("1");
    await page.keyboard.press("Enter");
    await page.getByRole("dialog").waitFor();
    await page.keyboard.press("Shift+S");
    await eventually("the stop", async () => (await statusOf(2)).run === false);
  });

  it("stops from a dialog's field for text, in which Shift+S only types", async () => {
    for (const turbine of [0, 1]) {
      const page = await loggedInPage("olga", `turbine/${turbine}`);
      await button(page, "Lock").click();
      await page.getByLabel("Reason").press("Shift+S");
      assert.equal(await page.getByLabel("Reason").inputValue(), "S");
      assert.equal(await panel(page, "Your changes").getByRole("listitem").count(), 0);
      if (turbine === 0) await page.keyboard.press("Alt+Shift+S");
      else await button(page.getByRole("dialog"), "Stop turbine 1").click();
      await eventually("the stop", async () => (await statusOf(turbine)).run === false);
    }
  });

  it("stops by Alt+Shift+S on a Mac, where those keys would type another letter", async () => {
    const page = await loggedInPage("olga", "turbine/3");
    await button(page, "Lock").click();
    const keys = { key: "Í", code: "KeyS", altKey: true, shiftKey: true };
    await page.getByLabel("Reason").dispatchEvent("keydown", keys);
    await eventually("the stop", async () => (await statusOf(3)).run === false);
  });

  it("widens a selection only by a drag that began in the grid", async () => {
    const page = await loggedInPage("olga");
    async function drag(from: Locator, to: Locator) {
      await from.hover();
      await page.mouse.down();
      await to.hover();
      await page.mouse.up();
    }
    await drag(cell(page, 1), cell(page, 2));
    await panel(page, "Selection").getByText("Turbines 1–2").waitFor();
    await drag(page.getByLabel("New power limit"), cell(page, 5));
    const sent = page.waitForRequest("**/setpoints?*");
    await button(page, "Stop 2").click();
    assert.deepEqual((await sent).postDataJSON().turbines, [1, 2]);
  });

  it("does not look healthy with every turbine switched off", async () => {
    const page = await loggedInPage("vic");
    await array.call("/setpoints", { turbines: "all", run: false });
    await panel(page, "Generating").getByText("6 switched off").waitFor();
    await panel(page, "Needs attention").getByText("6 of 6 turbines switched off").waitFor();
    await cell(page, 0, "Switched off").and(page.locator(".low")).waitFor();
  });

  it("can be worked by keyboard alone", async () => {
    const page = await loggedInPage("olga");
    const press = async (...keys: string[]) => {
      for (const key of keys) await page.keyboard.press(key);
    };
    await press(
      "ArrowRight",
      "Shift+ArrowRight",
      "Control+ArrowRight",
      "Control+ArrowRight",
      "Space",
    );
    await panel(page, "Selection").getByText("Turbines 1–2, 4").waitFor();
    await press("p", "2", "5", "0", "Enter", "Enter");
    await cell(page, 4).and(page.getByLabel("limit 250 kW")).waitFor();
    assert.equal((await statusOf(3)).power_limit_w, 500_000);

    await press("g", "3", "Enter", "Shift+S");
    await page
      .getByTestId("state")
      .getByText(/Stopping|Switched off/)
      .waitFor();
    await press("u", "Enter");
    await eventually("it to run", async () => (await statusOf(3)).run);
    await press("?");
    await page.getByRole("dialog", { name: "Keys" }).waitFor();
    await press("Escape", "3");
    await panel(page, "Host 0").waitFor();
    await press("ArrowRight");
    await panel(page, "Host 1").waitFor();
  });

  it("offers a viewer nothing to operate", async () => {
    const page = await loggedInPage("vic", "turbine/0");
    const changes: string[] = [];
    page.on("request", (request) => request.method() === "POST" && changes.push(request.url()));
    await page.keyboard.press("Shift+S");
    await page.getByText("A viewer cannot change setpoints").waitFor();
    await panel(page, "Replicas").getByText("Leading").waitFor();
    assert.equal(await page.getByRole("button", { name: /Stop|Set|Run|Restart|Kill/ }).count(), 0);
    assert.deepEqual(changes, []);
  });

  it("has no demo buttons at a real site", async () => {
    const page = await loggedInPage("erin", "turbine/0");
    await button(page, "Kill the leader").waitFor();
    await page.route("**/demo", (route) => route.fulfill({ json: { demo: false } }));
    await button(page, "Kill the leader").waitFor({ state: "detached" });
  });

  it("is forbidden to reach anyone but the gateways", async () => {
    const response = await fetch(array.gateways[0]!);
    const policy = response.headers.get("Content-Security-Policy")!;
    assert.match(policy, /^default-src 'none';/);
    assert.ok(policy.includes(`connect-src 'self' ${array.gateways.join(" ")};`));
    assert.doesNotMatch(policy, /unsafe|\*/);
  });

  it("lets an engineer tune the control law", async () => {
    const page = await loggedInPage("erin", "control");
    const [{ name, minimum }] = (await array.call("/parameters")).parameters;
    await page.getByLabel(`New ${name}`).fill(`${minimum}`);
    await page.keyboard.press("Enter");
    const sent = page.waitForRequest((request) => request.method() === "POST");
    await button(page, "Confirm").click();
    assert.equal((await sent).postDataJSON().if_generation.length, turbines);
    await page.getByText(/^Applied/).waitFor();
    assert.equal((await array.call("/parameters")).turbines[5].parameters[name], minimum);
  });

  it("lets an engineer switch the control law, and back", async () => {
    const page = await loggedInPage("erin", "control");
    for (const law of ["Storm control", "Pitch and brake"]) {
      await button(page.getByRole("row", { name: law }), `Switch ${turbines} to it`).click();
      await button(page, "Confirm").click();
      await page.getByText(`Switched to ${law.toLowerCase()}`).waitFor();
      const name = law.toLowerCase().replaceAll(" ", "_");
      await eventually("the new law", async () => (await statusOf(5)).law === name);
    }
  });

  it("lets an engineer drain a host, and undrain it", async () => {
    const page = await loggedInPage("erin", "cluster/1");
    await button(page, "Drain").click();
    await button(page, "Confirm").click();
    await page.getByText("Host 1 is drained").waitFor();
    await panel(page, "Host 1").getByText("Up, drained").waitFor();
    await button(page, "Undrain").click();
    await button(page, "Confirm").click();
    await page.getByText("Host 1 is back in service").waitFor();
    assert.equal((await array.call("/summary")).drained_replicas, 0);
  });

  it("lets an engineer make an account and a token, and end both", async () => {
    const page = await loggedInPage("erin", "accounts");
    await button(page, "New account").click();
    await page.getByLabel("Name").fill("noor");
    await page.getByLabel("Password").fill(password);
    await button(page, "Make").click();
    await page.getByRole("row", { name: "noor Operator" }).waitFor();

    const noor = await visit("accounts");
    await logIn(noor, "noor");
    await button(noor, "New token").click();
    await noor.getByLabel("Name").fill("historian");
    await button(noor, "Make").click();
    const token = await noor.getByRole("textbox", { name: "Token" }).inputValue();
    const headers = { Authorization: `Bearer ${token}` };
    const status = async () =>
      (await fetch(`${array.gateways[0]}/api/v1/summary`, { headers })).status;
    assert.equal(await status(), 200);

    await button(page, "Revoke").click();
    await button(page, "Confirm").click();
    await eventually("the token to be refused", async () => (await status()) === 401);
    await button(page.getByRole("row", { name: "noor Operator" }), "Remove").click();
    await button(page, "Confirm").click();
    await noor.getByText("Your session has ended").waitFor();
  });
});
