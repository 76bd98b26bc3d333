// The one way in which a change that is safe to repeat goes to the gateways. The next gateway is
// asked as soon as the last has failed or seems lost, since a stop cannot wait for a timeout.

export interface Hedge {
  /** Asks one gateway, and gives true if no other need be asked. It must not reject. */
  attempt: (gateway: string) => Promise<boolean>;
  /** Resolves when the next should be asked too, though this one's attempt has not `ended`. */
  patience: (gateway: string, ended: AbortSignal) => Promise<unknown>;
  /** Whether what is known will do, once only those that seem lost are left to answer. */
  suffices?: () => boolean;
}

export async function hedge(among: readonly string[], { attempt, patience, suffices }: Hedge) {
  let isSettled = false;
  const open = new Set<Promise<void>>();
  for (const gateway of among) {
    const ended = new AbortController();
    const own: Promise<void> = attempt(gateway).then((settles) => {
      isSettled ||= settles;
      open.delete(own);
    });
    open.add(own);
    let seemsLost = false;
    const waited = patience(gateway, ended.signal).then(() => (seemsLost = true));
    while (!isSettled && !seemsLost && open.has(own)) await Promise.race([waited, ...open]);
    ended.abort();
    if (isSettled) return;
  }
  while (!isSettled && open.size > 0 && !suffices?.()) await Promise.race(open);
}
