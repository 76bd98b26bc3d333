// Names, the logbook, the alarm sound, the webhook and a phone.
import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { describe, it } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./array";
import { button, cell, logIn, panel, phone } from "./browser";
import { array, loggedInPage, statusOf, useNamedArray, visit } from "./fixture";

async function stopSafely(turbine: number) {
  const fault = { fault: "lose_two_replicas", turbine, for_ms: 900 };
  await eventually("a fault to begin", async () => (await array.call("/demo/faults", fault)).fault);
  await eventually("a safe stop", async () => (await statusOf(turbine)).state === "safe_stop");
}

async function restartAll() {
  await eventually("a restart", async () => {
    await array.tidal("restart", "--all").catch(() => {});
    return (await array.call("/summary")).stopped === 0;
  });
}

/** Counts the sounds that the page is playing. */
const listen = (page: Page) =>
  page.addInitScript(() => {
    const { start, stop } = AudioBufferSourceNode.prototype;
    const state = Object.assign(window, { playing: 0 });
    AudioBufferSourceNode.prototype.start = function () {
      if (this.buffer!.getChannelData(0).some((sample) => sample > 0.2)) state.playing++;
      start.call(this);
    };
    AudioBufferSourceNode.prototype.stop = function () {
      state.playing--;
      stop.call(this);
    };
  });
const untilPlaying = (page: Page, sounds: number) =>
  eventually(`${sounds} sounds`, async () => (await page.evaluate("window.playing")) === sounds);

/** A server that keeps what it is sent, and answers with `status`. */
async function startReceiver(secret: string) {
  const receiver = {
    status: 200,
    url: "",
    posts: [] as { id: string; body: string; isSigned: boolean }[],
  };
  const server = createServer(async (request, response) => {
    const body = await text(request);
    const {
      "webhook-id": id,
      "webhook-timestamp": at,
      "webhook-signature": signature,
    } = request.headers;
    const expected = createHmac("sha256", secret).update(`${id}.${at}.${body}`).digest("base64");
    receiver.posts.push({ id: `${id}`, body, isSigned: signature === `v1,${expected}` });
    response.writeHead(receiver.status).end();
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  receiver.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/hook`;
  return receiver;
}

describe("on a shift", () => {
  useNamedArray();

  it("finds a turbine by its name, and follows a renaming", async () => {
    const page = await loggedInPage("vic", "array");
    await cell(page, "A06").waitFor();
    await page.keyboard.type("ga06\n");
    await page.getByRole("heading", { name: "Turbine A06" }).waitFor();
    await page.getByRole("link", { name: "Host ctl-0" }).first().waitFor();

    const config = join(array.folder, "up.toml");
    writeFileSync(config, readFileSync(config, "utf8").replace("A06", "Pier"));
    await page.getByRole("heading", { name: "Turbine Pier" }).waitFor();
    assert.match((await array.tidal("status")).stdout, /\n +Pier /);
  });

  it("has one logbook for the console and the command line", async () => {
    const page = await loggedInPage("olga", "logbook");
    const form = panel(page, "New entry");
    await form.getByLabel("Text").pressSequentially("Gearbox 2 <b>noisy</b>\nDivers at 14:00");
    await form.getByLabel("Turbine").fill("A99");
    await button(page, "Write").click();
    await form.getByLabel("Turbine").fill("a03");
    await button(page, "Write").click();
    await page.getByRole("row", { name: "olga A03 Gearbox 2 <b>noisy</b> Divers" }).waitFor();
    assert.match(
      (await array.tidal("logbook")).stdout,
      /^.* olga, on turbine A03\n +Gearbox 2 <b>noisy<\/b>\n +Divers at 14:00\n$/,
    );
    await array.tidal("logbook", "add", "Handed over");
    await page.getByRole("cell", { name: "Handed over" }).waitFor();
  });

  it("says that the logbook and the trail may lack what a silent gateway has", async () => {
    const page = await loggedInPage("olga", "logbook");
    array.signal("STOP", "gateway 1");
    for (const list of ["logbook", "audit"]) {
      await page.goto(`${array.gateways[0]}/#/${list}`);
      const shown = panel(page, list === "audit" ? "Audit trail" : "Logbook");
      await shown.getByText("May lack entries made at gateway 1").waitFor();
      assert.match((await array.tidal(list)).stdout, /may lack entries made at gateway 1/);
    }
  });

  it("sounds for each new alarm until it is silenced or acknowledged", async () => {
    const page = await loggedInPage("olga", "alarms", listen);
    await stopSafely(0);
    await page.getByText("Turbine A01: safe stop").waitFor();
    await untilPlaying(page, 1);
    await button(page, "Silence").click();
    await untilPlaying(page, 0);
    await stopSafely(1);
    await untilPlaying(page, 1);
    await restartAll();
    await eventually("quiet", async () => {
      await page.keyboard.press("a");
      return (await page.evaluate("window.playing")) === 0;
    });
  });

  it("says that sound is blocked in a page that nobody has touched", async () => {
    const session = await array.call("/tokens", { name: "wall", role: "viewer" });
    const page = await visit("array", (blank) =>
      blank.addInitScript((token) => sessionStorage.setItem("token", token), session.token),
    );
    await button(page, "Sound blocked").click();
    await button(page, "Sound blocked").waitFor({ state: "detached" });
  });

  it("sets and tests the webhook, which retries an alarm after its gateway is killed", async () => {
    const secret = "known to the receiver";
    const receiver = await startReceiver(secret);
    const page = await loggedInPage("erin", "alarms");
    await button(page, "Set up").click();
    await page.getByLabel("URL").fill(receiver.url);
    await page.getByLabel("Alarms to send").selectOption("high");
    await page.getByLabel("Secret").fill(secret);
    await button(page, "Save").click();
    await button(page, "Test").click();
    await page.getByText("The test was delivered").waitFor();

    receiver.status = 500;
    await assert.rejects(array.tidal("webhook", "test"), { code: 1, stdout: /it answered 500/ });
    await stopSafely(3);
    await panel(page, "Webhook").getByText("It answered 500").waitFor();
    assert.match((await array.tidal("webhook")).stdout, /FAILING: it answered 500/);
    const failed = receiver.posts.at(-1)!;
    assert.match(JSON.parse(failed.body).text, /\[high\] Turbine A04: safe stop/);

    receiver.status = 204;
    array.signal("KILL", "gateway 0");
    await panel(page, "Webhook").getByText("On", { exact: true }).waitFor();
    assert.ok(receiver.posts.filter((post) => post.id === failed.id).length >= 2);
    assert.ok(receiver.posts.every((post) => post.isSigned));
    await array.tidal("webhook", "off");
    await restartAll();
  });

  it("fits a phone, on which a swipe selects nothing and a tap does", async () => {
    const page = await visit("array", undefined, phone);
    await logIn(page, "olga");
    async function assertFits() {
      const overflowing = await page.evaluate(() =>
        [...document.querySelectorAll("body, main, .panel > *")]
          .filter((box) => box.getBoundingClientRect().left + box.scrollWidth > 390)
          .map((box) => box.textContent),
      );
      assert.deepEqual(overflowing, []);
    }
    await stopSafely(4);
    await cell(page, "A05", "Safe stop").scrollIntoViewIfNeeded();
    await assertFits();

    const { x, y } = (await cell(page, "A05").boundingBox())!;
    const finger = await page.context().newCDPSession(page);
    const touch = (type: "touchStart" | "touchMove" | "touchEnd", ...heights: number[]) =>
      finger.send("Input.dispatchTouchEvent", {
        type,
        touchPoints: heights.map((at) => ({ x: x + 20, y: at })),
      });
    await touch("touchStart", y + 20);
    for (const moved of [20, 40, 60]) await touch("touchMove", y + 20 - moved);
    await page.waitForTimeout(200); // or the page would glide on, while its layout is measured below
    await touch("touchEnd");
    assert.equal(await page.getByRole("gridcell", { selected: true }).count(), 0);

    // A button that appeared under the finger would be pressed by the same tap.
    // So nothing may move: not for a cell that is partly out of sight, nor for a panel's warning.
    await cell(page, "A05").evaluate((box) => {
      box.scrollIntoView({ block: "end" });
      box.closest("main")!.scrollTop -= 20;
    });
    const place = await button(page, "Stop").boundingBox();
    const box = (await cell(page, "A05").boundingBox())!;
    await page.touchscreen.tap(box.x + 20, box.y + 20);
    await panel(page, "Selection").getByText("Turbine A05").waitFor();
    await page.route("**/history?*", (route) => route.abort());
    await panel(page, "Tide").getByText("Stale").waitFor();
    assert.deepEqual(await button(page, "Stop").boundingBox(), place);

    await page.getByRole("navigation").getByText("Alarms").tap();
    const alarm = page.getByRole("row").filter({ hasText: "Turbine A05: safe stop" });
    assert.ok((await button(alarm, "Acknowledge").boundingBox())!.height >= 44);
    await assertFits();
    await button(alarm, "Acknowledge").tap();
    await alarm.getByText("Acknowledged by olga").waitFor();
  });
});
