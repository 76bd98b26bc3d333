// @ts-check
// Which session ends when there is one too many. A client that crashes leaves its session behind
// for up to 50 minutes, and that must not keep out an operator who has a turbine to stop.

/**
 * One without a connection, or else a viewer's, or else any. Among those, it is the quietest of the
 * account that has the most.
 *
 * @template {{name: string, role: string, isConnected: boolean, quiet_ms: number}} Session
 * @param {Session[]} sessions
 * @returns {Session}
 */
export function leastNeeded(sessions) {
  /** @param {Session} one */
  const countLike = (one) => sessions.filter(({ name }) => name === one.name).length;
  /** @type {(one: Session, other: Session) => number} */
  const byNeed = (one, other) =>
    Number(one.isConnected) - Number(other.isConnected) ||
    Number(other.role === "viewer") - Number(one.role === "viewer") ||
    countLike(other) - countLike(one) ||
    other.quiet_ms - one.quiet_ms;
  return sessions.reduce((least, one) => (byNeed(one, least) < 0 ? one : least));
}
