// Drawing that the node's page and the network's page share. Text is never parsed as HTML.

export const byId = (id) => document.getElementById(id);
export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
export const whole = (number) => Math.round(number).toLocaleString("en");
/** Rounds down, so that 100% means that no vote is lacking. */
export const percent = (share) => `${share === 1 ? 100 : (Math.floor(share * 1000) / 10).toFixed(1)}%`;
export const shareOf = (votes, size) => (size ? Math.min(1, votes / size) : 0);

export function setText(texts) {
  for (const [id, text] of Object.entries(texts)) byId(id).textContent = text;
}

export const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

export function setState(text, mood = "") {
  Object.assign(byId("state"), { textContent: text, className: mood });
}

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Calls `use` with the JSON at `url` for ever, with one request in flight and none while the tab is hidden. */
export async function poll(url, pauseMs, use) {
  for (;;) {
    if (!document.hidden) {
      const body = await fetch(url, { signal: AbortSignal.timeout(3000) })
        .then((reply) => (reply.ok ? reply.json() : null))
        .catch(() => null);
      if (body) use(body.data);
      else setState("not answering", "bad");
    }
    await new Promise((wake) => setTimeout(wake, pauseMs));
  }
}

/** Shows one tile for each of `items`, reusing the elements so that hovering and clicking work. */
export function drawTiles(holder, items) {
  while (holder.children.length > items.length) holder.lastChild.remove();
  while (holder.children.length < items.length) holder.append(element("a", {}));
  items.forEach(({ label, title, share, complete, down, href }, index) => {
    const tile = holder.children[index];
    tile.className = `tile${down ? " down" : complete ? " complete" : ""}`;
    tile.style.setProperty("--share", share);
    tile.title = title;
    if (tile.textContent !== `${label}`) tile.textContent = label;
    if (href) tile.href = href;
  });
}

export const cell = (text, className = "") => element("td", { className }, text);
/** A name from the API, such as `left_out`, for people. */
export const words = (name) => name.replaceAll("_", " ");

/** Fills a table's body. A row that has not changed is left alone, so that it keeps its focus and selection. */
export function drawRows(id, items, cellsOf, ifNone) {
  const body = byId(id);
  const rows = items.map((item) => element("tr", {}, ...cellsOf(item)));
  if (!rows.length) rows.push(element("tr", {}, element("td", { colSpan: 9, className: "quiet" }, ifNone)));
  while (body.children.length > rows.length) body.lastChild.remove();
  rows.forEach((row, index) => {
    const old = body.children[index];
    if (!old) body.append(row);
    else if (!old.isEqualNode(row)) old.replaceWith(row);
  });
}

export function drawRefusals(refusals) {
  const row = ({ reason, count, meaning }) => [cell(words(reason)), cell(whole(count)), cell(meaning, "quiet")];
  drawRows("refusals", refusals.toSorted((a, b) => b.count - a.count), row, "Nothing so far.");
}

/** Of a status, the latest slot in which two thirds of the stake voted for one value. */
export const latestQuorum = ({ slots }) => slots.findLast(({ quorum }) => quorum);
/** Stakes are strings, since they can be past what a number holds. */
export const stake = (text) => BigInt(text).toLocaleString("en");

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

/** Plots shares against time in the slot, with both deadlines. A curve is `{kind, steps: [[ms, share]]}`. */
export function drawSlotChart({ slot_ms: slotMs, deadlines_ms: [votesMs, aggregatesMs] }, nowMs, curves) {
  const svg = byId("chart");
  const [left, right, top, bottom] = [42, svg.clientWidth - 14, 30, svg.clientHeight - 22];
  const x = (ms) => (left + (right - left) * Math.min(1, Math.max(0, ms / slotMs))).toFixed(1);
  const y = (share) => (bottom - (bottom - top) * share).toFixed(1);
  const upright = (ms, kind) => shape("line", { class: kind, x1: x(ms), x2: x(ms), y1: top - 8, y2: bottom });
  const label = (text, attributes) => shape("text", { "text-anchor": "middle", ...attributes }, text);
  const shapes = [];

  for (const share of [0, 0.25, 0.5, 0.75, 1]) {
    shapes.push(
      shape("line", { class: "rule", x1: left, x2: right, y1: y(share), y2: y(share) }),
      label(`${share * 100}%`, { x: left - 8, y: y(share), dy: 4, "text-anchor": "end" }),
      label(`${(slotMs * share) / 1000} s`, { x: x(slotMs * share), y: bottom + 18 }),
    );
  }
  for (const [ms, name] of [[votesMs, "votes are due"], [aggregatesMs, "every node has them"]]) {
    shapes.push(upright(ms, "deadline"), label(name, { class: "deadline", x: x(ms), y: 14 }));
  }
  for (const { kind, steps } of curves) {
    const rises = steps.map(([ms, share]) => `H${x(ms)}V${y(share)}`).join("");
    const end = x(kind === "earlier" ? slotMs : nowMs);
    shapes.push(shape("path", { class: kind, d: `M${x(0)} ${y(0)}${rises}H${end}` }));
  }
  svg.replaceChildren(...shapes, upright(nowMs, "now"));
}

/** The value of `slot` in `slots`, made if new. Only the last few slots are kept. */
export function recent(slots, slot, make) {
  if (!slots.has(slot)) slots.set(slot, make());
  const entry = slots.get(slot);
  for (const old of slots.keys()) if (old < slot - 6) slots.delete(old);
  return entry;
}
