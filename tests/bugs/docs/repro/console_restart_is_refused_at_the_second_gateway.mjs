// A turbine that an operator once stopped and started again has a safe stop. The console's gateway hangs just as the operator
// confirms a restart, so the console turns to the other. That must restart it.     Control: `--control`, no earlier stop.
import { button, run, sleep, until } from "./console_common.mjs";
await run(["--turbines", "3", "--hosts", "3"], async (array) => {
  await until(async () => (await array.call("/turbines/1")).condition === "commanded");
  if (!process.argv.includes("--control")) {
    array.tidal("set", "--turbine", "1", "--stop");
    await sleep(500);
    if (array.tidal("set", "--turbine", "1", "--run").status) throw new Error("it did not run");
  }
  array.signal("SIGSTOP", "turbine 1 seat [01] ");
  await sleep(2000);
  array.signal("SIGCONT", "turbine 1 seat [01] ");
  const page = await array.open("turbine/1");
  await sleep(2000);
  await button(page, "Restart").click();
  await button(page, "Confirm").waitFor();
  array.signal("SIGSTOP", "gateway 0");
  await button(page, "Confirm").click();
  await sleep(5000);
  const { state } = await array.call("/turbines/1", undefined, 1);
  const said = (await page.locator("body").innerText()).split("\n").filter((line) => /refused|saved|applied|unknown|since/i.test(line));
  return [state === "safe_stop" ? 1 : 0, `the turbine's state is ${state}, and the console says ${JSON.stringify(said)}`];
});
