// bundle.js FOLDER: makes the bridge one file, for the Debian package. A plant's machines may reach
// no registry, and node_modules has 70 MB, most of which the bridge never loads.
import { buildSync } from "esbuild";
import * as fs from "node:fs";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

const source = fileURLToPath(new URL(".", import.meta.url));
const folder = resolve(process.argv[2]);

const { metafile } = buildSync({
  absWorkingDir: source,
  entryPoints: ["main.js"],
  outdir: folder,
  bundle: true,
  platform: "node",
  target: "node18",
  format: "esm",
  mainFields: ["main"],
  external: ["proper-lockfile"], // which the stack uses only if it is installed
  metafile: true,
  logLevel: "error",
  // The stack is CommonJS, and expects these.
  banner: {
    js: `const require = (await import("node:module")).createRequire(import.meta.url);
const __filename = require("node:url").fileURLToPath(import.meta.url);
const __dirname = require("node:path").dirname(__filename);`,
  },
});
fs.writeFileSync(join(folder, "package.json"), '{ "type": "module" }\n');

// The stack looks for the standard's own nodes beside the program.
const nodeset = "nodesets/Opc.Ua.NodeSet2.xml";
fs.mkdirSync(join(folder, "nodesets"), { recursive: true });
fs.copyFileSync(join(source, "node_modules/node-opcua-nodesets", nodeset), join(folder, nodeset));

function termsOf(path) {
  const { name, version, license } = JSON.parse(fs.readFileSync(join(path, "package.json")));
  const file = fs.readdirSync(path).find((name) => /^licen[cs]e/i.test(name));
  return `== ${name} ${version}\n\n${file ? fs.readFileSync(join(path, file)) : license}\n`;
}

const packageOf = (input) => input.match(/.*node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? [];
const packages = [...new Set(Object.keys(metafile.inputs).flatMap(packageOf))].sort();
const terms = packages.map((path) => termsOf(join(source, path)));
fs.writeFileSync(join(folder, "third-party.txt"), terms.join("\n"));
