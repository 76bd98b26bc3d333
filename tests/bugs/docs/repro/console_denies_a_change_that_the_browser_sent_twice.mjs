// A connection is reset after the gateway has answered, as by a firewall. Chromium then sends the POST again by itself.
// The console must not say that nothing was changed.     Control: give the argument `--control`.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { button, panel, run, sleep, until } from "./console_common.mjs";
await run(["--turbines", "3", "--hosts", "3"], async (array) => {
  const { hostname, port } = new URL(array.gateways[0]);
  let resets = process.argv.includes("--control") ? 0 : 1;
  const proxy = createServer((near) => {
    const far = connect(port, hostname);
    let loses = false;
    near.on("data", (bytes) => {
      loses ||= bytes.includes("POST /api/v1/export-limit") && resets-- > 0;
      far.write(bytes);
    });
    far.on("data", (bytes) => (loses ? near.resetAndDestroy() : near.write(bytes)));
    for (const [one, other] of [[near, far], [far, near]]) one.on("error", () => {}).on("close", () => other.destroy());
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  array.gateways.push(`http://127.0.0.1:${proxy.address().port}`);
  const page = await array.open("array", array.gateways.length - 1);
  await button(panel(page, "Export limit"), "Change").click();
  await page.locator("[name=limit]").fill("0.3");
  await button(page, "Next").click();
  await button(page, "Confirm").click();
  const said = await until(async () => (await page.locator(".notices").innerText()).split("\n")[0]);
  await sleep(500);
  const { limit_w, by } = await array.call("/export-limit");
  if (limit_w !== 300000) throw new Error("the limit was not set");
  return [said.includes("Nothing was changed") ? 1 : 0, `the limit is ${limit_w} W, set by ${by}, and the console says "${said}"`];
});
