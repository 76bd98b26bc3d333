// Who is logged in, and with which role.
import { batch, signal } from "@preact/signals";
import {
  callAny,
  callAt,
  gateways,
  get,
  heardAt,
  moveTo,
  Problem,
  token,
  type Schema,
} from "./gateways";
import { openSession } from "./login";

export type Role = Schema<"AccountRole">;
export const roles: readonly Role[] = ["viewer", "operator", "engineer"];

export const identity = signal<Schema<"Identity"> | undefined>(undefined);

/** Why the login page is showing, unless the user simply logged out. */
export const logoutReason = signal("");

/** Decides only which controls the page shows. The gateway decides what is allowed. */
export const may = (least: Role) =>
  roles.indexOf(identity.value?.role ?? "viewer") >= roles.indexOf(least);

export async function logIn(name: string, password: string) {
  const { gateway, session } = await openSession(name, password);
  batch(() => {
    moveTo(gateway);
    token.value = session.token;
    identity.value = session;
  });
}

/**
 * Sessions end and roles change, so this is asked again now and then, and when the stream breaks.
 */
export async function checkSession() {
  const asked = token.value;
  try {
    const answer = await get<Schema<"Identity">>("/session");
    if (token.value === asked) identity.value = answer;
  } catch (error) {
    if (!asked || !(error instanceof Problem) || error.status !== 401) return;
    // A gateway that is cut off may never have learnt of it.
    const heard = await Promise.all(gateways.value.map((gateway) => heardAt(gateway, asked)));
    if (!heard.some(Boolean) && token.value === asked) forget("Your session has ended.");
  }
}

/** A gateway that is cut off cannot tell the others, so then each is told. */
async function endSession() {
  const call = { method: "DELETE", token: token.value ?? undefined } as const;
  const { outcome } = await (await callAny("/session", call)).json();
  if (outcome === "saved") return;
  await Promise.allSettled(gateways.value.map((gateway) => callAt(gateway, "/session", call)));
}

export async function logOut() {
  const why = await endSession().then(
    () => "",
    () => "No gateway could be reached. This page has forgotten the session, which will expire.",
  );
  forget(why);
}

const cleanups: (() => void)[] = [];

/** For whatever the next person to log in at this page must not inherit. */
export const whenSessionEnds = (cleanup: () => void) => void cleanups.push(cleanup);

function forget(why: string) {
  batch(() => {
    for (const cleanup of cleanups) cleanup();
    token.value = null;
    identity.value = undefined;
    logoutReason.value = why;
  });
}
