// Builds elements. Strings only ever become text nodes, so a name can't turn into markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, attributes = {}, ...children) {
  const node = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") node.addEventListener(name.slice("on".length), value);
    else if (value !== false && value != null) node.setAttribute(name, value === true ? "" : value);
  }
  node.append(...present(children));
  return node;
}

/** Leaves equal children alone, so that a live update doesn't take away focus or a selection. */
export function fill(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) replace(old, node);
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
