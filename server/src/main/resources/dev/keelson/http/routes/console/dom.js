// Pages describe what they show with `h`, and `render` changes the document to match. Elements are
// kept wherever they can be, because one that is replaced loses the focus, a selection, or a click.

const SVG = 'http://www.w3.org/2000/svg';

/**
 * Describes an element. Children that are strings become text, never markup: stream names and
 * messages are anyone's. An element is reused only for a description with the same tag and `key`.
 */
export const h = (tag, attributes, ...children) => ({ tag, attributes, children });

/** What each element was last made to show. */
const shown = new WeakMap();

/** These are shown by their codes, since they would make txt.exe read as exe.txt. */
const BIDI_CONTROLS = /\p{Bidi_Control}/gu;
const codeOf = character => `‹U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}›`;

const isAbsent = value => value === false || value === null || value === undefined;

export function render(parent, ...children) {
  // An absent child keeps its place, so that its coming and going does not disturb those after it.
  const wanted = children.flat(Infinity).map(child => (isAbsent(child) ? '' : child));
  let node = parent.firstChild;
  for (const child of wanted) {
    const kept = node && fits(node, child) ? node : create(parent, child);
    if (!node) parent.append(kept);
    else if (kept !== node) node.replaceWith(kept);
    update(kept, child);
    node = kept.nextSibling;
  }
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function fits(node, child) {
  const before = shown.get(node);
  if (!child.tag) return node.nodeType === Node.TEXT_NODE;
  return before?.tag === child.tag && before.attributes.key === child.attributes.key;
}

function create(parent, { tag }) {
  if (!tag) return document.createTextNode('');
  return tag === 'svg' || parent.namespaceURI === SVG ? document.createElementNS(SVG, tag) : document.createElement(tag);
}

function update(node, child) {
  if (!child.tag) {
    const text = `${child}`.replace(BIDI_CONTROLS, codeOf);
    if (node.data !== text) node.data = text;
    return;
  }
  const before = shown.get(node)?.attributes ?? {};
  shown.set(node, child);
  for (const name of Object.keys({ ...before, ...child.attributes })) {
    const value = child.attributes[name];
    if (name === 'key' || value === before[name]) continue;
    if (name.startsWith('on')) node[name] = value || null;
    else if (isAbsent(value)) node.removeAttribute(name);
    else node.setAttribute(name, value === true ? '' : value);
  }
  render(node, child.children);
}

let draw = () => {};
let drawIsDue = false;

export function onRedraw(drawEverything) {
  draw = drawEverything;
}

/** Says that something on the page has changed. Several calls in a row draw once. */
export function redraw() {
  if (drawIsDue) return;
  drawIsDue = true;
  queueMicrotask(() => {
    drawIsDue = false;
    draw();
  });
}

/** Makes an event handler that changes some state and then redraws. */
export const changing = change => event => {
  change(event);
  redraw();
};
