// The stack expects this global, which Debian 12's Node 18 lacks. For the same Node, package.json
// holds the package `hexy` back to a version that can still be loaded with `require`.
import { webcrypto } from "node:crypto";

globalThis.crypto ??= webcrypto;
