/**
 * Creates an element. String children become text nodes and are never parsed as HTML.
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Record<string, string>} attributes
 * @param {...(Node | string)} children
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function createSvgElement(tag, attributes, ...children) {
  return fillElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @param {string} selector */
export function getElement(selector) {
  const element = document.querySelector(selector);
  if (!(element instanceof HTMLElement)) {
    throw new Error(`No element matches ${selector}`);
  }
  return element;
}

/** @param {string} selector */
export function getInput(selector) {
  return /** @type {HTMLInputElement} */ (getElement(selector));
}

/**
 * @param {string} className
 * @param {string} text
 */
export function createBadge(className, text, title = "") {
  return createElement("span", { class: `badge ${className}`, title }, text);
}

/**
 * @param {string} className
 * @param {string} text
 */
export function createLegendItem(className, text) {
  const swatch = createElement("span", { class: `swatch ${className}` });
  return createElement("span", { class: "muted" }, swatch, text);
}

/**
 * @param {string[]} columns
 * @param {(Node | string)[][][]} rows the children of each cell of each row
 */
export function createTable(columns, rows) {
  return createElement(
    "table",
    {},
    createElement("tr", {}, ...columns.map((name) => createElement("th", {}, name))),
    ...rows.map((cells) =>
      createElement(
        "tr",
        {},
        ...cells.map((children, index) =>
          createElement("td", { "data-column": columns[index] ?? "" }, ...children),
        ),
      ),
    ),
  );
}

/** @param {Record<string, string>} descriptions keyed by term */
export function createDescriptions(descriptions) {
  return Object.entries(descriptions).map(([term, description]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, description)),
  );
}

/**
 * Makes the children of `parent` equal to `children`, keeping existing nodes so that focus, text
 * selection and scroll position survive a refresh.
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const currentNodes = [...parent.childNodes];
  currentNodes.slice(children.length).forEach((node) => node.remove());
  children.forEach((next, index) => {
    const current = currentNodes[index];
    if (current === undefined) {
      parent.append(next);
    } else if (!current.isEqualNode(next)) {
      updateNode(current, next);
    }
  });
}

/**
 * @param {ChildNode} current
 * @param {Node} next
 */
function updateNode(current, next) {
  if (
    !(current instanceof Element && next instanceof Element) ||
    current.tagName !== next.tagName
  ) {
    current.replaceWith(next);
    return;
  }
  for (const name of current.getAttributeNames().filter((name) => !next.hasAttribute(name))) {
    current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    current.setAttribute(name, value);
  }
  updateChildren(current, [...next.childNodes]);
}
