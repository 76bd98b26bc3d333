// What one gateway's answer proves, when others may have been given the same change.
import type { Schema } from "../api/gateways";

export type Outcome = Omit<Schema<"TurbineResult">, "reason"> & {
  reason?: Schema<"TurbineResult">["reason"] | "no_gateway" | "rejected";
  record?: Schema<"Result">["record"]; // of a lock's holder and reason
  slow_disk?: boolean;
};

/** The replicas' own refusals. Any other comes from one gateway, and another gateway may differ. */
const finalReasons: readonly Outcome["reason"][] = [
  "conflict",
  "expired",
  "locked",
  "out_of_range",
  "stopped_since",
];

/**
 * Without an id each gateway makes a request of its own, so a refusal says nothing about the
 * others.
 */
const isFinal = ({ reason, unsent }: Outcome, hasId: boolean) =>
  hasId && !unsent && finalReasons.includes(reason);

/** The call was refused, and gave no turbine's result. */
const mayBeAProxys = ({ outcome, reason }: Outcome) =>
  outcome === "refused" && reason === "rejected";

/** Where two gateways differ, the more certain outcome is the true one. */
function certainty(one: Outcome, hasId: boolean): number {
  if (one.outcome === "saved") return 5;
  if (one.reason === "unwitnessed") return 4; // it was applied
  if (mayBeAProxys(one)) return -1;
  if (one.outcome === "refused") return isFinal(one, hasId) ? 3 : 0;
  return one.reason === "no_gateway" ? 1 : 2;
}

export const moreCertain = (one: Outcome, other: Outcome, hasId: boolean) =>
  certainty(other, hasId) > certainty(one, hasId) ? other : one;

/**
 * Whether no other gateway could say otherwise. `isOnlyAttempt` means that no other has been asked.
 */
export function isSettled(one: Outcome, isOnlyAttempt: boolean, hasId: boolean): boolean {
  if (one.outcome !== "refused") return one.outcome === "saved";
  return isOnlyAttempt ? one.reason !== "unheard" && !mayBeAProxys(one) : isFinal(one, hasId);
}

const lastingReasons: readonly Outcome["reason"][] = ["retired", "too_many_locks"];

/** Whether a stop or a lock needs no further attempt. */
export const endsRestraint = ({ outcome, reason }: Outcome): boolean =>
  outcome === "saved" || (outcome === "refused" && lastingReasons.includes(reason));
