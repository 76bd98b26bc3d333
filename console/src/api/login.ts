// Opens a session with which the turbines can be reached. A gateway that is cut off still takes a
// login, but only it then knows the session. It may also lack a new account or password.
import {
  callAt,
  gateways,
  heardAt,
  Problem,
  problemOf,
  untilSilent,
  type Schema,
} from "./gateways";
import { hedge } from "./hedge";

/** Passwords are slow to hash, on purpose, and a gateway queues them. */
export const hashing_timeout_ms = 15_000;

type Session = Schema<"Identity"> & Schema<"Receipt"> & { token: string; known_client?: string };
type Login = { gateway: string; session: Session; heard: number };

/** It outlasts a logout, so that the next login does not wait for strangers' wrong passwords. */
const knownClientKey = (name: string) => `known client ${name}`;

async function logInAt(gateway: string, name: string, password: string): Promise<Login | Error> {
  try {
    const token = localStorage.getItem(knownClientKey(name)) ?? undefined;
    const body = { name, password };
    const call = { method: "POST", body, token, timeout_ms: hashing_timeout_ms } as const;
    const response = await callAt(gateway, "/session", call);
    if (!response.ok) return await problemOf(response);
    const session = (await response.json()) as Session;
    return { gateway, session, heard: await heardAt(gateway, session.token) };
  } catch {
    return new Error("No gateway answered");
  }
}

/** A wrong password equals a session that hears nothing, whose gateway may have missed a change. */
function worthOf(login: Login | Error): number {
  if (login instanceof Problem) return login.status === 401 ? 0 : -1;
  return login instanceof Error ? -2 : login.heard;
}

/** One that is saved and hears turbines, or else the one that hears the most. */
export async function openSession(name: string, password: string): Promise<Login> {
  const logins: (Login | Error)[] = [];
  await hedge(gateways.value, {
    async attempt(gateway) {
      const login = await logInAt(gateway, name, password);
      logins.push(login);
      return "session" in login && login.heard > 0 && login.session.outcome === "saved";
    },
    patience: untilSilent,
    suffices: () => logins.some((login) => worthOf(login) >= 0),
  });
  const best = logins.reduce((one, other) => (worthOf(other) > worthOf(one) ? other : one));
  if (best instanceof Error) throw best;
  const { known_client } = best.session;
  if (known_client) localStorage.setItem(knownClientKey(name), known_client);
  return best;
}
