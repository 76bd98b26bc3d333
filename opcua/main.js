// The OPC UA bridge, as docs/opcua.md describes it. `tidal opcua` checks the flags and runs this
// with its settings as JSON in TIDAL_OPCUA, because other users can read a command line.
import { InputError, log } from "./messages.js";
import "./node-18.js";
import { TrustList } from "./trust.js";

const settings = JSON.parse(process.env.TIDAL_OPCUA ?? "{}");

function printClients(trust) {
  const clients = trust.list();
  if (settings.json) return console.log(JSON.stringify({ clients }));
  if (clients.length === 0) console.log("No client is trusted, and none has tried to connect.");
  for (const { status, thumbprint, expires, subject } of clients) {
    console.log(`${status}  ${thumbprint}  until ${expires.slice(0, 10)}  ${subject}`);
  }
}

const commands = {
  serve: async (trust) => (await import("./server.js")).serve(settings, trust),
  clients: printClients,
  trust: (trust) => console.log(`Trusted ${trust.add(settings.client)}.`),
  distrust: (trust) => console.log(`No longer trusted: ${trust.remove(settings.client)}.`),
};

try {
  if (!settings.command) throw new InputError("start the bridge with `tidal opcua`");
  await commands[settings.command](new TrustList(settings.state));
} catch (error) {
  log(error.message);
  // A file or a port that cannot be used is also for a person to put right.
  process.exit(error instanceof InputError || error.syscall ? 2 : 1);
}
