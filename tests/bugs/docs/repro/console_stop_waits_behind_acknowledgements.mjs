// One of two gateways has just hung, so each acknowledgement waits for a second disk. An operator acknowledges all alarms, and then stops a
// turbine. The stop must be in force within a second.     Control: `--control`, nothing is acknowledged.
// To have a long list at once, the page is shown one real alarm 200 times.
import { button, run, sleep, until } from "./console_common.mjs";

await run(["--turbines", "2", "--no-names"], async (array) => {
  array.signal("SIGKILL", "turbine 1 seat");
  const alarm = await until(async () => (await array.call("/alarms")).alarms[0]);
  const page = await array.open("turbine/0");
  await page.route("**/alarms?show=*", (route) => route.fulfill({ json: { alarms: Array(200).fill(alarm) } }));
  await page.keyboard.press("4");
  await page.getByText(alarm.message).nth(199).waitFor();
  array.signal("SIGSTOP", "gateway 1");
  if (!process.argv.includes("--control")) await button(page, "Acknowledge all shown").click();
  await page.keyboard.press("2");
  await button(page, "Stop").waitFor();
  await page.keyboard.press("Shift+S");
  const pressed = Date.now();
  await until(async () => (await array.call("/turbines/0")).run === false);
  const took_ms = Date.now() - pressed;
  await sleep(100);
  return [took_ms > 1000 ? 1 : 0, `the stop took ${took_ms} ms`];
});
