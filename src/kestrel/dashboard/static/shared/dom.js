// Builds elements. Strings only ever become text nodes, so a name can't turn into markup.

export const byId = (id) => document.getElementById(id);

/** For each element, its listeners by type of event. */
const listeners = new WeakMap();

export function element(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") listen(node, name.slice("on".length), value);
    else if (value !== false && value != null) node.setAttribute(name, value === true ? "" : value);
  }
  node.append(...present(children));
  return node;
}

function listen(node, type, listener) {
  if (!listeners.get(node)?.[type]) node.addEventListener(type, (event) => listeners.get(node)[type](event));
  listeners.set(node, { ...listeners.get(node), [type]: listener });
}

/** An element that looks the same must still act on the newest data, which its twin's listeners hold. */
function adoptListeners(old, twin) {
  for (const [type, listener] of Object.entries(listeners.get(twin) ?? {})) listen(old, type, listener);
  twin.childNodes.forEach((child, index) => adoptListeners(old.childNodes[index], child));
}

/** Leaves equal children alone, so that a live update doesn't take away focus or a selection. */
export function fill(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (old.isEqualNode(node)) adoptListeners(old, node);
    else replace(old, node);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function replace(old, node) {
  const focused = old === document.activeElement;
  old.replaceWith(node);
  if (focused) node.focus?.({ preventScroll: true });
}

/** A name that somebody else chose. It can't change the direction of the text around it. */
export const foreign = (text) => element("bdi", {}, text);

export const badge = (text, tone) => element("span", { class: `badge ${tone}` }, text);

export const button = (text, onclick, attributes) =>
  element("button", { type: "button", onclick, ...attributes }, text);

export const fact = (term, ...value) => element("div", {}, element("dt", {}, term), element("dd", {}, ...value));

const present = (children) => children.flat(2).filter((child) => child !== false && child != null && child !== "");
