// Which client programs may connect. Each is trusted by its exact certificate, never by its issuer.
// The folders are read at every check, so a change needs no restart.
import { randomUUID, X509Certificate } from "node:crypto";
import * as fs from "node:fs";
import { dirname, join, resolve } from "node:path";
import { hint, InputError, log, printable } from "./messages.js";

const most_refused = 100; // anyone can connect, and must not be able to fill the disk
const shortest_prefix = 8;

const thumbprintOf = (certificate) => certificate.fingerprint.replaceAll(":", "").toLowerCase();

const subjectOf = (certificate) => printable((certificate.subject ?? "").replaceAll("\n", ", "));

const describe = (certificate) => `${thumbprintOf(certificate)} (${subjectOf(certificate)})`;

/**
 * The first of a chain in DER. Node would rather take any PEM that it finds in the bytes, and a
 * stranger could put a trusted certificate, as PEM, inside its own.
 */
function firstOf(bytes) {
  const certificate = new X509Certificate(bytes);
  if (bytes.indexOf(certificate.raw) !== 0) throw new Error("its certificate is not plain DER");
  return certificate;
}

function syncFolder(folder) {
  const descriptor = fs.openSync(folder);
  try {
    fs.fsyncSync(descriptor);
  } finally {
    fs.closeSync(descriptor);
  }
}

function makeFolder(folder, mode) {
  if (fs.existsSync(folder)) return;
  fs.mkdirSync(folder, { recursive: true, mode });
  fs.chmodSync(folder, mode); // whatever the umask
}

/** After a power cut or a full disk, the file is either whole or as it was. All may read it. */
function writeWhole(file, bytes) {
  const draft = join(dirname(dirname(file)), `draft-${randomUUID()}`);
  const descriptor = fs.openSync(draft, "wx");
  try {
    fs.fchmodSync(descriptor, 0o644);
    fs.writeFileSync(descriptor, bytes);
    fs.fsyncSync(descriptor);
    fs.renameSync(draft, file);
  } finally {
    fs.closeSync(descriptor);
    fs.rmSync(draft, { force: true });
  }
  syncFolder(dirname(file));
}

export class TrustList {
  #state;

  constructor(state) {
    this.#state = resolve(state);
  }

  /** "trusted", "expired" or "refused". Throws for what is no certificate. */
  check(bytes) {
    const certificate = firstOf(bytes);
    if (!this.#has("trusted", certificate)) return "refused";
    const now = new Date();
    const isValid = new Date(certificate.validFrom) <= now && now <= new Date(certificate.validTo);
    return isValid ? "trusted" : "expired";
  }

  /** Keeps a refused certificate, so that it can be trusted by its thumbprint. */
  noteRefusal(bytes) {
    const certificate = firstOf(bytes);
    if (this.#has("refused", certificate)) return;
    const age = (file) => -fs.statSync(file).mtimeMs;
    const newestFirst = this.#files("refused").sort((one, other) => age(one) - age(other));
    for (const file of newestFirst.slice(most_refused - 1)) fs.rmSync(file);
    // A stranger must not make the bridge wait for its disk. A damaged file is written anew.
    this.#makeFolder("refused");
    fs.writeFileSync(this.#file("refused", certificate), certificate.raw);
    const command = hint(`trust ${thumbprintOf(certificate)}`);
    log(`refused the client ${describe(certificate)}; ${command} admits it`);
  }

  list() {
    return ["trusted", "refused"].flatMap((status) =>
      this.#certificates(status).map((certificate) => ({
        status,
        thumbprint: thumbprintOf(certificate),
        expires: new Date(certificate.validTo).toISOString(),
        subject: subjectOf(certificate),
      })),
    );
  }

  /** `client` is a file in PEM or DER, or the thumbprint of a certificate that was refused. */
  add(client) {
    const certificate = this.#find("refused", client);
    this.#makeFolder("trusted");
    [dirname(this.#state), this.#state].forEach(syncFolder);
    writeWhole(this.#file("trusted", certificate), certificate.raw);
    fs.rmSync(this.#file("refused", certificate), { force: true });
    return describe(certificate);
  }

  remove(client) {
    const certificate = this.#find("trusted", client);
    const file = this.#file("trusted", certificate);
    if (!fs.existsSync(file)) throw new InputError(`${client} is not trusted`);
    fs.rmSync(file);
    syncFolder(dirname(file));
    return describe(certificate);
  }

  #find(status, client) {
    if (fs.existsSync(client)) {
      try {
        return new X509Certificate(fs.readFileSync(client));
      } catch {
        throw new InputError(`cannot read a certificate, in PEM or DER, from ${client}`);
      }
    }
    const prefix = client.replaceAll(":", "").toLowerCase();
    const found = this.#certificates(status).filter((one) => thumbprintOf(one).startsWith(prefix));
    if (prefix.length >= shortest_prefix && found.length === 1) return found[0];
    throw new InputError(
      `${client} is neither a file nor ${shortest_prefix} or more digits of one ${status} ` +
        `client's thumbprint; see ${hint("clients")}`,
    );
  }

  /** Root may do this for a bridge that runs as another user, so all may read the result. */
  #makeFolder(status) {
    makeFolder(this.#state, 0o700);
    makeFolder(join(this.#state, status), 0o755);
  }

  #has(status, certificate) {
    const file = this.#file(status, certificate);
    return fs.existsSync(file) && fs.readFileSync(file).equals(certificate.raw);
  }

  #file(status, certificate) {
    return join(this.#state, status, `${thumbprintOf(certificate)}.der`);
  }

  #files(status) {
    const folder = join(this.#state, status);
    return fs.existsSync(folder) ? fs.readdirSync(folder).map((name) => join(folder, name)) : [];
  }

  #certificates(status) {
    return this.#files(status).flatMap((file) => {
      try {
        return [new X509Certificate(fs.readFileSync(file))];
      } catch {
        log(`cannot read a certificate from ${file}, so it admits nobody; delete it`);
        return [];
      }
    });
  }
}
