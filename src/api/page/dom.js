// Builds elements, and updates the document in place, so that focus, selection and clicks survive a refresh.
// Every value from the server enters the document as a text node, never as markup.

export const getElement = id => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), {className});
  element.append(...children);
  return element;
}

function updateNode(node, template) {
  if (node.nodeName !== template.nodeName) return node.replaceWith(template);
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== template.data) node.data = template.data;
    return;
  }
  for (const name of new Set([...node.getAttributeNames(), ...template.getAttributeNames()])) {
    if (node.getAttribute(name) === template.getAttribute(name)) continue;
    // The content security policy forbids setting this one as an attribute.
    if (name === "style") node.style.cssText = template.style.cssText;
    else if (template.hasAttribute(name)) node.setAttribute(name, template.getAttribute(name));
    else node.removeAttribute(name);
  }
  updateChildren(node, ...template.childNodes);
}

// Like parent.replaceChildren(), but it keeps every node that has the same type at the same index.
export function updateChildren(parent, ...children) {
  const templates = [...createElement("div", "", ...children).childNodes];
  const nodes = [...parent.childNodes];
  templates.forEach((template, index) => index < nodes.length ? updateNode(nodes[index], template) : parent.append(template));
  nodes.slice(templates.length).forEach(node => node.remove());
}

// Moving an element takes its focus away, so the other rows move around the one that has it.
function arrangeRows(body, rows) {
  if (rows.every((row, index) => row === body.rows[index])) return;
  const index = rows.findIndex(row => row.contains(document.activeElement));
  if (index < 0) return body.append(...rows);
  rows[index].before(...rows.slice(0, index));
  rows[index].after(...rows.slice(index + 1));
}

// `columns` has objects with a title, a function render(row) and optionally a className. `getKey` identifies a row
// across updates. While the pointer is over the table, no row moves, and one that is gone is marked as stale.
export function updateTable(id, rows, columns, getKey) {
  const table = getElement(id);
  // A narrow screen shows each title in its cells.
  const createRow = (tag, getContent) => createElement("tr", "", ...columns.map(column => {
    const cell = createElement(tag, column.className ?? "", getContent(column));
    cell.dataset.title = column.title;
    cell.classList.toggle("empty", cell.textContent === "–" || cell.textContent === "");
    return cell;
  }));
  updateChildren(table.createTHead(), createRow("th", column => column.title));
  const body = table.tBodies[0] ?? table.createTBody();
  const unusedRows = new Map([...body.rows].map(element => [element.dataset.key, element]));
  const elements = rows.map(row => {
    const template = createRow("td", column => column.render(row));
    template.dataset.key = getKey(row);
    const element = unusedRows.get(template.dataset.key);
    if (!unusedRows.delete(template.dataset.key)) return body.appendChild(template);
    updateNode(element, template);
    return element;
  });
  const isHovered = body.matches(":hover");
  for (const element of unusedRows.values()) {
    if (isHovered || element.contains(document.activeElement)) element.className = "stale";
    else element.remove();
  }
  if (!isHovered) arrangeRows(body, elements);
}
