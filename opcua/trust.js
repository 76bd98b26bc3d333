// Which client programs may connect. Each is trusted by its exact certificate, never by its issuer.
// The folders are read at every check, so a change needs no restart.
import { X509Certificate } from "node:crypto";
import * as fs from "node:fs";
import { join } from "node:path";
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

export class TrustList {
  #state;

  constructor(state) {
    this.#state = state;
  }

  /** "trusted", "expired" or "refused". Throws for what is no certificate. */
  check(bytes) {
    const certificate = firstOf(bytes);
    const file = this.#file("trusted", certificate);
    if (!fs.existsSync(file) || !fs.readFileSync(file).equals(certificate.raw)) return "refused";
    const now = new Date();
    const isValid = new Date(certificate.validFrom) <= now && now <= new Date(certificate.validTo);
    return isValid ? "trusted" : "expired";
  }

  /** Keeps a refused certificate, so that it can be trusted by its thumbprint. */
  noteRefusal(bytes) {
    const certificate = firstOf(bytes);
    if (fs.existsSync(this.#file("refused", certificate))) return;
    const age = (file) => -fs.statSync(file).mtimeMs;
    const newestFirst = this.#files("refused").sort((one, other) => age(one) - age(other));
    for (const file of newestFirst.slice(most_refused - 1)) fs.rmSync(file);
    this.#store("refused", certificate);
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
    this.#store("trusted", certificate);
    fs.rmSync(this.#file("refused", certificate), { force: true });
    return describe(certificate);
  }

  remove(client) {
    const certificate = this.#find("trusted", client);
    const file = this.#file("trusted", certificate);
    if (!fs.existsSync(file)) throw new InputError(`${client} is not trusted`);
    fs.rmSync(file);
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
  #store(status, certificate) {
    fs.mkdirSync(this.#state, { recursive: true, mode: 0o700 });
    const umask = process.umask(0o022);
    fs.mkdirSync(join(this.#state, status), { recursive: true });
    fs.writeFileSync(this.#file(status, certificate), certificate.raw);
    process.umask(umask);
  }

  #file(status, certificate) {
    return join(this.#state, status, `${thumbprintOf(certificate)}.der`);
  }

  #files(status) {
    const folder = join(this.#state, status);
    return fs.existsSync(folder) ? fs.readdirSync(folder).map((name) => join(folder, name)) : [];
  }

  #certificates(status) {
    return this.#files(status).map((file) => new X509Certificate(fs.readFileSync(file)));
  }
}
