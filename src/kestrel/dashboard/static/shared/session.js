// Signing in, by a link's fragment or by the form. The token lasts as long as the tab.

import { Api, ROOT } from "./api.js";
import { byId, element, fill } from "./dom.js";
import { sentence } from "./format.js";
import { askForToken, offerToken } from "./handover.js";
import { tabStorage } from "./storage.js";

/** Each page has its own session. The argument is its address, relative to the dashboard's. */
const keyOf = (page) => `session:${new URL(page, location.href).pathname}`;

const KEY = keyOf("");
const NOTICE = "notice";
/** In the fragment, for a gateway whose storage is not that of the page that signed out. */
const SIGNED_OUT = "signed-out";
const REFUSED = "refused";

export const fragment = () => new URLSearchParams(location.hash.slice(1));

/** Sets or removes parameters of the fragment, and leaves the old address out of the tab's history. */
export function amendFragment(changes) {
  const parameters = fragment();
  for (const [name, value] of Object.entries(changes)) {
    if (value == null) parameters.delete(name);
    else parameters.set(name, value);
  }
  history.replaceState(null, "", `${location.pathname}#${parameters}`.replace(/#$/, ""));
}

/** Resolves to what `admit(api, claims, advertiser)` returns. If that throws, the form shows why. */
export async function signIn(admit) {
  await takeLink();
  addEventListener("hashchange", () => takeLink().then(() => location.reload()));
  let message = tabStorage.get(NOTICE) ?? "";
  tabStorage.remove(NOTICE);
  for (let given = linked ?? tabStorage.get(KEY); ; given = await ask(message, given)) {
    if (!given) continue;
    try {
      if (!/^[!-~]+$/.test(given.token)) throw new Error("that is not a token; it begins with kst1");
      const api = new Api(given.token);
      const admitted = await admit(api, await api.get("/v1/token"), given.advertiser);
      api.onUnauthorized = (problem) => signOut(api, sentence(problem.message));
      signedIn = given;
      tabStorage.set(KEY, given);
      byId("sign-out").onclick = () => signOut(api, "");
      document.body.dataset.state = "signed-in";
      return admitted;
    } catch (error) {
      if (!error.passing) tabStorage.remove(KEY);
      message = sentence(error.message);
    }
  }
}

/** Returns `attributes(root, advertiser)`, for a link that opens the dashboard at `root` with this page's token. */
export function dashboardLinks(api) {
  const { token } = signedIn;
  const tab = offerToken(() => signedIn?.token, api.gateways);
  return (root, advertiser) => {
    const href = `${root}/#${new URLSearchParams({ advertiser, tab })}`;
    if (root !== ROOT) return { href, target: "_blank", rel: "opener" };
    // In this same tab, the page will be gone by the time that the dashboard could ask it.
    return { href, onclick: () => tabStorage.set(keyOf("."), { token, advertiser }) };
  };
}

/**
 * Loads the dashboard again, with only the `view` in its address. If this page's gateway is down, another one's
 * opens in a new tab, since that can ask this one for the token. Resolves to whether it has opened.
 */
export async function openDashboard(api, view) {
  const root = await api.liveRoot();
  const parameters = new URLSearchParams(Object.entries(view).filter(([, value]) => value != null));
  if (root !== ROOT) {
    const tab = offerToken(() => signedIn?.token, api.gateways);
    return open(`${root}/#${parameters}&tab=${tab}`) != null;
  }
  history.replaceState(null, "", `${location.pathname}#${parameters}`);
  location.reload();
  return true;
}

let linked = null;
let signedIn = null;

async function takeLink() {
  const link = fragment();
  amendFragment({ token: null, advertiser: null, tab: null, [SIGNED_OUT]: null });
  if (link.has(SIGNED_OUT)) endSessions(link.get(SIGNED_OUT) === REFUSED ? "Your token is no longer accepted." : "");
  let token = link.get("token") ?? (link.has("advertiser") ? tabStorage.get(KEY)?.token : null);
  if (link.has("tab")) token ??= await askForToken(link.get("tab"));
  const field = byId("sign-in").elements.advertiser;
  if (token == null && field) field.value = link.get("advertiser") ?? "";
  if (token == null) return;
  linked = { token, advertiser: link.get("advertiser") };
  tabStorage.set(KEY, linked);
}

function ask(message, earlier) {
  const form = byId("sign-in");
  const { token, advertiser } = form.elements;
  document.body.dataset.state = "signed-out";
  fill(byId("sign-in-error"), message);
  token.value = earlier?.token ?? "";
  token.focus();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      resolve({ token: token.value.trim(), advertiser: advertiser?.value || null });
      token.value = "";
    };
  });
}

function endSessions(notice) {
  for (const page of [".", "admin"]) tabStorage.remove(keyOf(page));
  tabStorage.set(NOTICE, notice);
}

/**
 * The next reader may be someone else. So the view leaves the address, and the token leaves both pages. That is done
 * at once, while the fresh page has to wait for a gateway that answers.
 */
async function signOut(api, notice) {
  api.forgetToken();
  linked = signedIn = null;
  endSessions(notice);
  history.replaceState(null, "", location.pathname);
  document.title = "Kestrel";
  document.body.dataset.state = "leaving";
  document.body.append(element("p", { class: "card", role: "status" }, "Signed out. Waiting for a gateway…"));
  const root = await api.liveRoot();
  if (root === ROOT) location.reload();
  else location.replace(`${root}${location.pathname}#${SIGNED_OUT}=${notice && REFUSED}`);
}
