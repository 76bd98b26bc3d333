// A real array from `tidal up`, and ways to inject faults into it.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const timeout_ms = 20_000;
export const password = "slack water at noon";

/** The first value that is not falsy. */
export async function eventually<Value>(what: string, poll: () => Value | Promise<Value>) {
  for (const deadline = Date.now() + timeout_ms; Date.now() < deadline; await sleep(50)) {
    const value = await poll();
    if (value) return value;
  }
  throw new Error(`timed out waiting for ${what}`);
}

/** Empty if the process or thread has ended. */
function readProc(path: string) {
  try {
    return readFileSync(`/proc/${path}`, "utf8");
  } catch {
    return "";
  }
}

const titleOf = (pid: number) => readProc(`${pid}/cmdline`).replaceAll("\0", " ").trim();

const childrenOf = (parent?: number) =>
  readdirSync(`/proc/${parent}/task`)
    .flatMap((thread) => readProc(`${parent}/task/${thread}/children`).match(/\d+/g) ?? [])
    .map(Number);

/** What `tidal up` writes in access.json. */
interface Access {
  gateways: string[];
  token: string;
  login: { name: string; password: string };
  authority?: string;
}

export const startArray = (...flags: string[]) =>
  startArrayIn(mkdtempSync(join(tmpdir(), "tidal-console-")), ...flags);

export async function startArrayIn(folder: string, ...flags: string[]) {
  const program = join(process.env.TIDAL_BINARY_DIR ?? "../build", "tidal");
  const up = spawn(program, ["up", "--dir", folder, ...flags], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const ended = once(up, "exit");
  process.on("exit", () => up.kill());

  const file = join(folder, "access.json");
  await eventually("the array to come up", () => existsSync(file));
  const access: Access = JSON.parse(readFileSync(file, "utf8"));

  // A plain order on a kept connection is refused if the page has changed that value since.
  async function call(path: string, body?: object, gateway = 0, token = access.token) {
    const response = await fetch(`${access.gateways[gateway]}/api/v1${path}`, {
      method: body ? "POST" : "GET",
      body: body && JSON.stringify(body),
      headers: {
        Authorization: `Bearer ${token}`,
        "Content-Type": "application/json",
        Connection: "close",
      },
    });
    return response.json();
  }

  return {
    ...access,
    call,
    folder,

    /** A command of `tidal` for this array, which must succeed. */
    tidal: (...words: string[]) => promisify(execFile)(program, [...words, "--dir", folder]),

    /** Signals this array's processes whose command line matches. Killed ones restart at once. */
    signal(signal: "KILL" | "STOP" | "CONT", pattern: string) {
      const pids = childrenOf(up.pid).filter((pid) => titleOf(pid).match(pattern));
      if (pids.length === 0) throw new Error(`no process of the array matches "${pattern}"`);
      for (const pid of pids) process.kill(pid, `SIG${signal}`);
    },

    async stop() {
      up.kill();
      await ended;
      rmSync(folder, { recursive: true });
    },
  };
}

export type LiveArray = Awaited<ReturnType<typeof startArray>>;
