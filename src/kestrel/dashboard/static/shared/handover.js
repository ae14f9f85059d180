// Lets the dashboard open with the token of the operators' page that linked to it, also in a new tab.
// The link names only the tab that it came from, so a copied link holds no token.

import { randomName } from "./api.js";

const CHANNEL = "kestrel:handover";
const PATIENCE_MS = 2000;

/** Gives `token()` to the cluster's pages that ask for it. Returns the random name by which they must ask. */
export function offerToken(token, gateways) {
  const tab = randomName();
  const channel = new BroadcastChannel(CHANNEL);
  channel.onmessage = ({ data }) => data?.asks === tab && channel.postMessage({ tab, token: token() });
  // A channel reaches only pages from the same gateway. A page from another one asks the tab that opened it.
  addEventListener("message", ({ data, origin, source }) => {
    const isOurs = gateways.some((gateway) => new URL(gateway).origin === origin);
    if (isOurs && data?.asks === tab) source.postMessage({ tab, token: token() }, origin);
  });
  return tab;
}

/** Resolves to null if that tab has been closed, reloaded or signed out. */
export function askForToken(tab) {
  const channel = new BroadcastChannel(CHANNEL);
  return new Promise((resolve) => {
    const take = ({ data }) => data?.tab === tab && resolve(data.token);
    for (const source of [channel, window]) source.addEventListener("message", take);
    channel.postMessage({ asks: tab });
    window.opener?.postMessage({ asks: tab }, "*");
    setTimeout(() => resolve(null), PATIENCE_MS);
  }).finally(() => channel.close());
}
