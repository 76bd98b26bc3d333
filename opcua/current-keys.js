// @ts-check
// The stack answers under the keys of the request, which may have expired while a Publish waited.
// The client could then read nothing more. By OPC 10000-4, 5.5.2, a server keeps to a channel's old
// keys only until they expire or the client uses newer ones.
import {
  OpenSecureChannelResponse,
  ServerSecureChannelLayer,
  SymmetricAlgorithmSecurityHeader,
} from "node-opcua-secure-channel";

/**
 * The keys that each channel may yet answer under, the oldest first.
 *
 * @type {WeakMap<object, {tokenId: number, expiry_ms: number}[]>}
 */
const keysByChannel = new WeakMap();

const { send_response } = ServerSecureChannelLayer.prototype;

/** @type {typeof send_response} */
ServerSecureChannelLayer.prototype.send_response = function (kind, response, message, done) {
  const keys = keysByChannel.get(this) ?? [];
  keysByChannel.set(this, keys);
  const now_ms = performance.now();
  if (response instanceof OpenSecureChannelResponse) {
    const { tokenId, revisedLifetime } = response.securityToken;
    keys.push({ tokenId, expiry_ms: now_ms + revisedLifetime });
  }
  let { securityHeader } = message;
  const used = securityHeader instanceof SymmetricAlgorithmSecurityHeader && securityHeader.tokenId;
  while (keys.length > 1 && (keys[0].tokenId < Number(used) || keys[0].expiry_ms <= now_ms))
    keys.shift();
  if (used && keys.length > 0) {
    securityHeader = new SymmetricAlgorithmSecurityHeader({ tokenId: keys[0].tokenId });
  }
  send_response.call(this, kind, response, { ...message, securityHeader }, done);
};
