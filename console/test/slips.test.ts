// An operator's everyday slips and expectations, at an array whose turbines and hosts have names.
import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Locator, Page } from "playwright-core";
import { eventually } from "./array";
import { button, cell, logIn, panel, phone } from "./browser";
import { array, loggedInPage, statusOf, useNamedArray, visit } from "./fixture";

const tab = (page: Page, name: string) =>
  page.getByRole("navigation").getByRole("link", { name, exact: true });
const heading = (page: Page, name: string) => page.getByRole("heading", { name, exact: true });

async function centreOf(control: Locator) {
  const { x, y, width, height } = (await control.boundingBox())!;
  return { x: x + width / 2, y: y + height / 2 };
}

function changesSentBy(page: Page): string[] {
  const paths: string[] = [];
  page.on("request", (sent) => sent.method() === "POST" && paths.push(sent.url()));
  return paths;
}

async function unlock(turbine: number) {
  const { known_stops } = await array.call("/cycles");
  await array.call("/unlock", { turbines: [turbine], known_stops: [known_stops[turbine]] });
}

/** Holds the page's clock for events still, so that two presses are a double one on any machine. */
const pressQuickly = (page: Page) =>
  page.evaluate(() => Object.defineProperty(Event.prototype, "timeStamp", { value: 1 }));

/** Runs in the page. Gives each text that is out of sight at the side, or lies over another. */
function unreadableTexts(): string[] {
  const texts: { text: string; box: DOMRect }[] = [];
  const faults: string[] = [];
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    const text = node.textContent!.trim();
    const parent = node.parentElement!;
    // The schedule and the table of energy scroll sideways on purpose.
    if (!text || parent.closest(".slots, .energy table, [aria-hidden]")) continue;
    const range = document.createRange();
    range.selectNode(node);
    for (const box of range.getClientRects()) {
      let isScrolledAway = false;
      for (let outer: Element | null = parent; outer; outer = outer.parentElement) {
        if (getComputedStyle(outer).overflowX === "visible") continue;
        const edge = outer.getBoundingClientRect();
        isScrolledAway ||= box.bottom > edge.bottom;
        if (box.right > edge.right + 1) faults.push(`"${text}" is cut off`);
      }
      if (!isScrolledAway) texts.push({ text, box });
    }
  }
  for (const [index, { text, box }] of texts.entries()) {
    for (const other of texts.slice(0, index)) {
      const across = Math.min(box.right, other.box.right) - Math.max(box.left, other.box.left);
      const down = Math.min(box.bottom, other.box.bottom) - Math.max(box.top, other.box.top);
      if (across > 1 && down > 6) faults.push(`"${text}" lies over "${other.text}"`);
    }
  }
  return faults;
}

describe("an operator at a named array", () => {
  useNamedArray();

  it("stops nothing by a double tap on a dialog's button that lies over Stop", async () => {
    const page = await visit("turbine/1", undefined, phone);
    await logIn(page, "olga");
    await button(page, "Lock").tap();
    await pressQuickly(page);
    const sent = changesSentBy(page);
    const { x, y } = await centreOf(button(page, "Cancel"));
    await button(page.getByRole("main"), "Stop").evaluate(
      ({ style }, [x, y]) =>
        Object.assign(style, { position: "fixed", left: `${x! - 20}px`, top: `${y! - 20}px` }),
      [x, y],
    );
    await page.touchscreen.tap(x, y);
    await page.getByRole("dialog").waitFor({ state: "detached" });
    await page.touchscreen.tap(x + 3, y + 3);
    await button(page, "Next turbine").tap();
    await button(page, "Next turbine").tap();
    await heading(page, "Turbine A04").waitFor();
    assert.deepEqual(sent, []);
  });

  it("acknowledges one alarm by a double click, and sees the date of a shelving", async () => {
    const alarms = ["first", "second"].map((id) => ({
      id,
      message: `The ${id} alarm`,
      priority: "low",
      state: "unacknowledged",
      raised_utc_ms: 0,
      shelved: { by: "erin", until_utc_ms: Date.UTC(2031, 0, 2, 3), reason: "known" },
      turbines: [],
      hosts: [],
      stops: [],
    }));
    const page = await loggedInPage("olga", "alarms", async (page) => {
      await page.route("**/alarms?*", (route) => route.fulfill({ json: { alarms } }));
      await page.route("**/acknowledge?*", (route) => route.fulfill({ json: alarms.shift() }));
    });
    await page.getByText("The first alarm").waitFor();
    await pressQuickly(page);
    const sent = changesSentBy(page);
    const { x, y } = await centreOf(button(page, "Acknowledge").first());
    await page.mouse.click(x, y);
    await page.getByText("The first alarm").waitFor({ state: "detached" });
    await page.mouse.click(x, y);
    await tab(page, "Array").click();
    await cell(page, "A01").waitFor();
    assert.equal(sent.length, 1);
    await tab(page, "Alarms").click();
    await page.getByText("until 2031-01-02 03:00:00").first().waitFor();
  });

  it("leaves no turbine chosen for the next person", async () => {
    const page = await loggedInPage("olga", "array");
    await cell(page, "A03").dblclick();
    await heading(page, "Turbine A03").waitFor();
    await button(page, "Log out").click();
    await logIn(page, "erin");
    await page.getByText("Choose turbines in the grid").waitFor();
    assert.equal(await button(page, "Stop").isDisabled(), true);
  });

  it("finds the trail's entries by the words that it shows, with names", async () => {
    await array.call("/lock", { turbines: [2], reason: "Ölwechsel (host 2)" });
    await array.call("/hosts/2/drain", {});
    await array.call("/hosts/2/undrain", {});
    await array.call("/setpoints", { turbines: [4], run: false });
    const page = await loggedInPage("olga", "turbine/2");
    // The first gateway's answer is late, so the start goes to the second too.
    await page.route(`${array.gateways[0]}/api/v1/setpoints?*`, async (route) => {
      const copy = page.waitForResponse(`${array.gateways[1]}/api/v1/setpoints?*`);
      const response = await route.fetch();
      await copy;
      await route.fulfill({ response });
    });
    await button(page, "Run").click();
    await button(page, "Confirm").click();
    await page.getByText("Refused: locked by").waitFor();
    await unlock(2);

    await tab(page, "Audit").click();
    const rows = page.locator("tbody tr");
    async function finds(search: string, ...wanted: RegExp[]) {
      await page.getByRole("searchbox").fill(search);
      await eventually(`the entries for "${search}"`, async () => {
        const found = await rows.allInnerTexts();
        return found.length === wanted.length && wanted.every((one, at) => one.test(found[at]!));
      });
    }
    await finds("Refused A03", /sent 2 times[^]*turbine A03 refused.*Ölwechsel \(host 2\)/);
    await finds("Stop A05", /Turbine A05/);
    await finds("Lock ölwechsel reason", /Lock\s+Turbine A03/);
    await finds("ctl-03", /Host: undrain\s+host ctl-03/, /Host: drain\s+host ctl-03/);
    for (const name of ["Audit", "Logbook"]) {
      await tab(page, name).click();
      await page.getByRole("table", { name }).waitFor();
      await page.getByLabel("Turbine", { exact: true }).first().fill("Z99");
      await page.getByText("There is no such turbine").waitFor();
      assert.equal(await rows.count(), 0);
    }
  });

  it("keeps the open turbine from page to page, and no question over another page", async () => {
    const page = await loggedInPage("erin", "turbine/3");
    await button(page, "Next turbine").click();
    await tab(page, "Control").click();
    await button(page, "Turbine A05").and(page.locator("[aria-pressed=true]")).waitFor();
    await tab(page, "Turbine").click();
    await heading(page, "Turbine A05").waitFor();
    await button(page, "Next turbine").click();
    await button(page, "Lock").click();
    await page.getByRole("dialog", { name: "Lock Turbine A06?" }).waitFor();
    await page.goBack();
    await heading(page, "Turbine A05").waitFor();
    assert.equal(await page.getByRole("dialog").count(), 0);
  });

  it("reads in a turbine's events what each order was", async () => {
    const page = await loggedInPage("vic", "turbine/0");
    const [{ name, minimum }] = (await array.call("/parameters")).parameters;
    const turbines = [0];
    const listed = (text: string | RegExp) =>
      panel(page, "Events").getByText(text).first().waitFor();
    await array.call("/lock", { turbines, reason: "divers" });
    await listed(/\dLocked for maintenance$/);
    await unlock(0);
    await listed(/\dLock removed$/);
    const orders: [string, object, string | RegExp][] = [
      ["/parameters", { turbines, parameters: { [name]: minimum } }, /\dParameters changed$/],
      ["/export-limit", { limit_w: 1_200_000, ramp_w_s: 1e6 }, /Export limit: share \d+ kW$/],
      ["/export-limit", { limit_w: null, ramp_w_s: 1e6 }, "Export limit: lifted"],
      ["/laws/switch", { turbines, law: "storm_control" }, "Control law: storm control"],
    ];
    for (const [path, body, text] of orders) {
      await array.call(path, body);
      await listed(text);
    }
  });

  it("may name a turbine or a host in the address", async () => {
    const page = await loggedInPage("vic", "energy/A04");
    await heading(page, "Turbine A04").waitFor();
    const pages = {
      "turbine/a02": "Turbine A02",
      "energy/Z99": "There is no such turbine.",
      "cluster/ctl-03": "Host ctl-03",
      "cluster/nowhere": "There is no such host.",
    };
    for (const [path, text] of Object.entries(pages)) {
      await page.goto(`${array.gateways[0]}/#/${path}`);
      await page.getByText(text, { exact: true }).first().waitFor();
    }
  });

  it("keeps what was typed into a dialog that is refused, and reads why in it", async () => {
    const page = await loggedInPage("erin", "turbine/5");
    const dialog = page.getByRole("dialog");
    const refusal = { status: 400, json: { detail: "turbine 5 needs another reason" } };
    const atEveryGateway = { times: array.gateways.length };
    await page.route("**/lock?*", (route) => route.fulfill(refusal), atEveryGateway);
    await button(page, "Lock").click();
    await dialog.getByLabel("Reason").fill("Ölwechsel");
    await page.keyboard.press("Enter");
    await dialog.getByRole("alert").getByText("Turbine A06 needs another reason").waitFor();
    await page.keyboard.press("Enter");
    await dialog.waitFor({ state: "detached" });
    assert.equal((await statusOf(5)).locks?.[0]?.reason, "Ölwechsel");

    await tab(page, "Accounts").click();
    await button(page, "New account").click();
    await dialog.getByLabel("Name").fill("olga");
    await dialog.getByLabel("Password").fill("a second olga's password");
    await button(dialog, "Make").click();
    await dialog.getByRole("alert").waitFor();
    assert.equal(await dialog.getByLabel("Name").inputValue(), "olga");
  });

  it("reads that a turbine in a safe stop is off too, as well as its name", async () => {
    await array.call("/setpoints", { turbines: [4], run: false });
    const fault = { fault: "lose_two_replicas", turbine: 4, for_ms: 900 };
    await eventually("the fault", async () => (await array.call("/demo/faults", fault)).fault);
    const page = await loggedInPage("erin", "array");
    const stopped = page.getByRole("gridcell").filter({ hasText: "Safe stop" });
    const colourOf = (text: string) =>
      stopped.getByText(text, { exact: true }).evaluate((one) => getComputedStyle(one).color);
    assert.equal(await colourOf("off"), await colourOf("A05"));
    await eventually("the restart", async () => {
      const { results } = await array.call("/restart", { turbines: [4] });
      return results?.[0].outcome === "saved";
    });
  });

  it("can read every tab and text, from a phone to a desktop", async () => {
    const fault = { fault: "lose_two_replicas", turbine: 0, for_ms: 900 };
    await eventually("the fault", async () => (await array.call("/demo/faults", fault)).fault);
    await array.call("/lock", { turbines: [0], reason: "for the longest label" });
    const page = await loggedInPage("erin", "turbine/0");
    await page.getByTestId("state").getByText("Safe stop").waitFor();
    const faults = new Set<string>();
    for (const name of await page.getByRole("navigation").getByRole("link").allInnerTexts()) {
      await tab(page, name).click();
      await tab(page, name).and(page.locator("[aria-current=page]")).waitFor();
      await page
        .locator("main :is(tbody tr, .entries li)")
        .first()
        .or(page.getByText("No entries"))
        .first()
        .waitFor();
      for (const width of [390, 768, 1024, 1210, 1920, 1366]) {
        await page.setViewportSize({ width, height: width > 1400 ? 1080 : 768 });
        for (const one of await page.evaluate(unreadableTexts))
          faults.add(`${name} at ${width} px: ${one}`);
      }
    }
    assert.deepEqual([...faults], []);
  });
});
