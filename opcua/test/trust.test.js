// The trust list on a disk that fills up or loses power.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { tmpdir } from "node:os";
import { join, relative } from "node:path";
import { it } from "node:test";
import { TrustList } from "../trust.js";

function setUp(test) {
  const folder = fs.realpathSync(fs.mkdtempSync(join(tmpdir(), "tidal-trust-")));
  test.after(() => fs.rmSync(folder, { recursive: true }));
  const certificate = (name) => {
    const words = `req -x509 -newkey ed25519 -nodes -subj /CN=${name} -keyout key -out ${name}`;
    execFileSync("openssl", words.split(" "), { cwd: folder, stdio: "ignore" });
    return join(folder, name);
  };
  return { folder, certificate, trust: new TrustList(join(folder, "state")) };
}

function whileReplaced(name, replacement, action) {
  const real = fs[name];
  fs[name] = (...given) => replacement(real, ...given);
  syncBuiltinESMExports();
  try {
    action();
  } finally {
    fs[name] = real;
    syncBuiltinESMExports();
  }
}

it("has each change on the disk before it answers", (test) => {
  const { folder, certificate, trust } = setUp(test);
  const laptop = certificate("laptop");
  let synced = [];
  const note = (_, descriptor) => {
    const path = fs.readlinkSync(`/proc/self/fd/${descriptor}`);
    if (fs.statSync(path).isFile()) return synced.push("the file");
    const names = fs.readdirSync(path).filter((name) => name.endsWith(".der"));
    return synced.push(`/${relative(folder, path)} with ${names.length}`);
  };
  whileReplaced("fsyncSync", note, () => trust.add(laptop));
  assert.deepEqual(synced, ["/ with 0", "/state with 0", "the file", "/state/trusted with 1"]);
  synced = [];
  whileReplaced("fsyncSync", note, () => trust.remove(laptop));
  assert.deepEqual(synced, ["/state/trusted with 0"]);
});

it("is left as it was by a full disk", (test) => {
  const { certificate, trust } = setUp(test);
  const [laptop, historian] = [certificate("laptop"), certificate("historian")];
  trust.add(laptop);
  const before = trust.list();
  const writeNothing = (write, file) => {
    write(file, "");
    throw new Error("ENOSPC");
  };
  whileReplaced("writeFileSync", writeNothing, () => {
    for (const client of [laptop, historian]) assert.throws(() => trust.add(client), /ENOSPC/);
  });
  assert.deepEqual(trust.list(), before);
});

it("names a damaged file, and can still shut a client out", (test) => {
  const { folder, certificate, trust } = setUp(test);
  trust.add(certificate("laptop"));
  fs.writeFileSync(join(folder, "state/trusted/empty.der"), "");
  const { mock } = test.mock.method(console, "error", () => {});
  trust.remove(trust.list()[0].thumbprint);
  assert.deepEqual(trust.list(), []);
  assert.match(mock.calls[0].arguments[0], /empty\.der/);
});
