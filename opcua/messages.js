// What the bridge tells whoever runs it.

/** Something that the user can correct, which ends the program with status 2. */
export class InputError extends Error {}

/** For text that a stranger wrote, which may not steer a terminal or forge a line of the log. */
export const printable = (text) => text.replace(/\p{C}/gu, "?");

/** A hint that can be pasted: `tidal opcua` says how it was started, and `words` follow that. */
export const hint = (words) => `\`${process.env.TIDAL_OPCUA_COMMAND ?? "tidal opcua"} ${words}\``;

export const log = (message) => console.error(`tidal: ${printable(message)}`);
