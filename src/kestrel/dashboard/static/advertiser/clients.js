// An agency's choice among its advertisers.

import { button, byId, element } from "../shared/dom.js";
import { fragment, openDashboard } from "../shared/session.js";

/** The parts of the address that mean the same for every advertiser. An invoice, a campaign or a search does not. */
const KEPT = ["range", "from", "to", "view", "show"];

export function offerClients({ api, clients, advertiser }) {
  const choice = byId("clients");
  const show = button("Show", go, { hidden: true });
  let isByKey = false;

  async function go() {
    const kept = Object.fromEntries(KEPT.map((name) => [name, fragment().get(name)]));
    // This page may stay beside the new one. If the browser refuses a new tab, the button can try again.
    if (await openDashboard(api, { ...kept, advertiser: choice.value })) choice.value = advertiser;
    show.hidden = choice.value === advertiser;
  }

  choice.append(...clients.map((name) => element("option", { value: name, selected: name === advertiser }, name)));
  choice.hidden = clients.length < 2;
  choice.after(show);
  // In a closed list, each arrow or letter is a change. Such a choice waits for Enter or the button.
  choice.onkeydown = choice.onkeypress = (event) => {
    isByKey = true;
    setTimeout(() => (isByKey = false));
    if (event.key !== "Enter" || choice.value === advertiser) return;
    event.preventDefault();
    go();
  };
  choice.onchange = () => {
    show.hidden = !isByKey || choice.value === advertiser;
    if (!isByKey && choice.value !== advertiser) go();
  };
}
