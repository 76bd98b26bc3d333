// build.js FOLDER: makes the console one file, FOLDER/index.html, and the same as C++ in page.inc.
//
// A page that has loaded needs nothing more from the gateway that served it, which may then die.
// And its policy can name its one script and one style sheet by their hashes, and forbid all else.
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

const source = fileURLToPath(new URL("src", import.meta.url));
const folder = resolve(process.argv[2]);

// CMake installs the packages in FOLDER, to leave the source tree as it is.
const esbuild = createRequire(join(folder, "package.json"))("esbuild");

function bundle(entry) {
  return esbuild.buildSync({
    entryPoints: [join(source, entry)],
    nodePaths: [join(folder, "node_modules")],
    loader: { ".woff2": "dataurl" },
    target: "es2022",
    bundle: true,
    minify: true,
    write: false,
  }).outputFiles[0].text;
}

const policyHash = (text) => `'sha256-${createHash("sha256").update(text).digest("base64")}'`;

const script = bundle("main.tsx");
const style = bundle("style/index.css");
const page = readFileSync(join(source, "index.html"), "utf8")
  .replace("<style></style>", () => `<style>${style}</style>`)
  .replace("<script></script>", () => `<script>${script}</script>`);

writeFileSync(join(folder, "index.html"), page);
writeFileSync(
  join(folder, "page.inc"),
  `constexpr std::string_view script_hash = "${policyHash(script)}";
constexpr std::string_view style_hash = "${policyHash(style)}";
constexpr unsigned char page[] = {${Buffer.from(page).join()}};
`,
);
