// The latest alerts, and the lists of rings. Each says which epochs it is true of.
//
// No alert is passed over in silence: each is in the list, or behind a button that says what it will show.

const PAGE = 50;
const alertMaxSize = sessionStorage.getItem("max size") ?? "1000";
// A browser has six connections to a node, and the other panels need some.
const EPOCHS_AT_A_TIME = 3;
const NAMED_IN_ALERT = 5;
const LISTED_RINGS = 10;

// The runs of epochs that have been read, newest first. Each has its `first` and `last` epoch and its `parts`,
// also newest first, and `isOldest` if the epoch before it is no longer kept. A part is some alerts of one epoch.
const runs = [];
// Every epoch from `readFrom` on is read, and then earlier ones until they have given so many alerts.
let [readFrom, earlierWanted] = [null, PAGE];
// Past so many rows, the oldest epochs go back behind the button for earlier alerts.
let mostRows = 1000;
// The list stops here while the pointer is over it, so that a click finds the row that it was meant for.
let shownUpTo = -1;
// So it does from a click for earlier alerts until the pointer leaves their panel, or new ones would push those out.
let isLookingBack = false;

const allParts = () => runs.flatMap((run) => run.parts);
const rowsIn = (parts) => parts.reduce((sum, part) => sum + part.rows.length, 0);
const goesOn = (run) => run.first > 0 && !run.isOldest;
const isWanted = (epoch) => epoch >= readFrom || earlierWanted > 0;
// A touch leaves an element hovered until the next one.
const isHeld = () => shownUpTo >= 0 && matchMedia("(hover: hover)").matches && (isLookingBack || byId("alerts").matches(":hover"));
const waitingParts = () => allParts().filter((part) => part.epoch > shownUpTo);
const hasReadEnough = () => isHeld() && rowsIn(waitingParts()) >= mostRows;

// Reads back from the `latest()` epoch for as long as alerts are wanted. New epochs go first.
async function showAlerts(latest, get) {
  readFrom ??= (latest() ?? -1) + 1;
  while (latest() !== null && !hasReadEnough()) {
    if (latest() > (runs[0]?.last ?? -1)) runs.unshift({ first: latest() + 1, last: latest(), parts: [] });
    const place = runs.findIndex((run) => goesOn(run) && isWanted(run.first - 1));
    if (place < 0) return;
    try {
      await readBack(place, get);
      byId("alerts-trouble").textContent = "";
    } finally {
      if (runs[0].first > runs[0].last && !runs[0].isOldest) runs.shift();
    }
    dropOldest();
    drawAlerts();
  }
}

// Adds a few earlier epochs to a run, and joins it to the run before if they meet.
async function readBack(place, get) {
  const [run, before] = runs.slice(place);
  const length = Math.min(EPOCHS_AT_A_TIME, run.first - (before ? before.last + 1 : 0));
  for (const parts of await Promise.all(Array.from({ length }, (_, back) => partsOf(run.first - 1 - back, get)))) {
    if (!isWanted(run.first - 1) || (run.isOldest = !parts)) break;
    if (--run.first < readFrom) earlierWanted -= rowsIn(parts);
    run.parts.push(...parts);
  }
  if (before?.last === run.first - 1) runs.splice(place, 2, { ...before, last: run.last, parts: [...run.parts, ...before.parts] });
}

function dropOldest() {
  if (isHeld()) return;
  let rows = 0;
  const last = allParts().find((part) => (rows += part.rows.length) >= mostRows);
  if (!last || last.epoch === runs.at(-1).first) return;
  runs.length = runs.findIndex((run) => run.parts.includes(last)) + 1;
  const run = runs.at(-1);
  Object.assign(run, { first: last.epoch, isOldest: false, parts: run.parts.filter((part) => part.epoch >= last.epoch) });
  [readFrom, earlierWanted] = [last.epoch, 0];
}

// An epoch's alerts of flagged rings and then its others, or null if they are no longer kept.
async function partsOf(epoch, get) {
  const read = (query) => get(`/v1/alerts/${epoch}?max_size=${alertMaxSize}&limit=${PAGE}${query}`);
  const explain = (page) => withNewFlags(page, get);
  try {
    const all = await read("");
    const parts = await Promise.all([true, false].map(async (flagged) => {
      const readOn = (after) => read(`&flagged=${flagged}${after ? `&after=${after}` : ""}`);
      const first = all.next ? await readOn() : { ...all, rings: all.rings.filter((it) => it.flagged > 0 === flagged) };
      return makePart(await explain(first), `${flagged ? "with" : "without"} a flagged account`, (after) => readOn(after).then(explain));
    }));
    return parts.filter((part) => part.rows.length);
  } catch (error) {
    if (error.status === 410) return null;
    throw error;
  }
}

// The `rows` of a `first` page, and a row that counts the rest and offers them.
function makePart(first, which, readOn) {
  const [words, button] = [html("span", {}), html("button", { type: "button" }, "Show more")];
  const part = { epoch: first.epoch, rows: [], total: first.total ?? first.rings.length };
  const add = (page) => {
    part.rows.push(...page.rings.map((alert) => describeAlert(alert, page)));
    const left = part.total - part.rows.length;
    part.offer = left ? (part.offer ?? html("li", { class: "note" }, words, " ", button)) : null;
    words.textContent = `Epoch ${part.epoch} has ${counted(left, "more alert")} of rings ${which}.`;
    button.onclick = async () => {
      button.disabled = true;
      mostRows += PAGE;
      await readOn(page.next).then(add, (error) => (words.textContent = error.message));
      button.disabled = false;
      drawAlerts();
    };
  };
  add(first);
  return part;
}

function showEarlierAlerts() {
  [earlierWanted, isLookingBack] = [PAGE, true];
  // They may end with a whole epoch, which has two parts.
  mostRows = Math.max(mostRows, rowsIn(allParts()) + 3 * PAGE);
}

function releaseAlerts() {
  isLookingBack = false;
  drawAlerts();
}

function drawAlerts() {
  if (!runs.length) return;
  const list = byId("alerts");
  if (!isHeld()) shownUpTo = runs[0].last;
  const waiting = waitingParts().reduce((sum, part) => sum + part.total, 0);
  byId("alerts-waiting").textContent = waiting ? `${hasReadEnough() ? "At least " : ""}${counted(waiting, "new alert")} will appear when the pointer leaves this list.` : "";

  const rows = runs.flatMap((run, place) => {
    const parts = run.parts.filter((part) => part.epoch <= shownUpTo);
    const gap = () => `The alerts of epochs ${runs[place + 1].last + 1} to ${run.first - 1} ${run.isOldest ? "are no longer kept" : "have yet to be read"}.`;
    const hasGap = runs[place + 1] && run.first <= shownUpTo + 1;
    return [...parts.flatMap((part) => [...part.rows, part.offer ?? []].flat()), ...(hasGap ? [html("li", { class: "note" }, gap())] : [])];
  });
  // Putting a row back would lose the focus or a selection in it, so those that stay are not touched.
  const stays = new Set(rows);
  [...list.children].filter((row) => !stays.has(row)).forEach((row) => row.remove());
  rows.forEach((row, place) => row === list.children[place] || list.insertBefore(row, list.children[place] ?? null));

  const [oldest, total] = [runs.at(-1), allParts().reduce((sum, part) => sum + part.total, 0)];
  const rest = oldest.isOldest ? "Earlier ones are no longer kept." : goesOn(oldest) ? "Earlier epochs have yet to be read." : "";
  byId("alerts-covered").textContent = oldest.first > runs[0].last ? "No epoch's alerts can be read yet."
    : `${counted(total, "alert")} in epochs ${oldest.first} to ${runs[0].last}. ${rest}`;
  byId("earlier-alerts").hidden = !goesOn(oldest) || isWanted(oldest.first - 1);
}

function describeAlert(alert, { epoch, closed_at, loading }) {
  // A ring that had no flag before has all its members in `joined`, however long they have been in it.
  const { was, left, cleared = [], newFlags = [] } = alert, joined = was.length ? alert.joined : [];
  const count = (ids, what) => ids.length && `${grouped(ids.length)}${alert.truncated && ids.length === 1000 ? " or more" : ""} ${what}`;
  const isOnlyFlags = was.length === 1 && ![joined, left, cleared].some((ids) => ids.length);
  // A part that has no flag has not been left by the fraudster. It has left the fraudster's ring.
  const hasLeft = !alert.flagged && !cleared.length && left.length > 0;
  const reasons = [
    was.length > 1 && count(was, "flagged rings merged"),
    count(joined, "joined"),
    hasLeft ? "it has left a flagged ring" : count(left, "left"),
    count(cleared, "cleared"),
    !was.length && "it had no flag before",
    newFlags.length > 1 ? count(newFlags, "newly flagged") : (isOnlyFlags || newFlags.length) && "a member is newly flagged",
  ];
  const when = html("small", {}, `epoch ${epoch}${closed_at ? `, ${showTime(closed_at)}` : ""}${loading ? ", during a load" : ""} `);
  const name = ([label, ids]) =>
    html("div", { class: "note ids" }, `${label}: `, ...accountLinks(ids.slice(0, NAMED_IN_ALERT), epoch), ids.length > NAMED_IN_ALERT ? "and others" : "");
  const lists = {
    "Newly flagged": newFlags,
    Flagged: alert.flagged_members.filter((id) => !newFlags.includes(id)),
    Cleared: cleared,
    Merged: was.length > 1 ? was : [],
    Joined: joined,
    [hasLeft ? "Was with" : "Left"]: left,
  };
  const link = accountLink(alert.ring, epoch);
  const what = [` has ${describeSize(alert)}`, ...reasons.filter(Boolean)].join("; ");
  return html("li", {}, when, link, what, ...Object.entries(lists).filter(([, ids]) => ids.length).map(name));
}

// A caption, and the rings.
async function listRings({ value: query, textContent: title }, get) {
  const { epoch, rings } = await get(`/v1/rings?limit=${LISTED_RINGS}${query}`);
  const items = rings.map((ring) => html("li", {}, accountLink(ring.ring, epoch), ` has ${describeSize(ring)}`));
  return [`${title} rings as of epoch ${epoch}${items.length ? ":" : ": there are none."}`, ...items];
}
