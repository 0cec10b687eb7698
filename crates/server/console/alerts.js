// The latest alerts, and the lists of rings. Each says which epochs it is true of.

const MOST_ALERTS = 50;
const ALERT_MAX_SIZE = 1000;
// A browser has six connections to a node, and the other panels need some.
const EPOCHS_AT_A_TIME = 3;
const NAMED_IN_ALERT = 5;
const LISTED_RINGS = 10;

// The runs of epochs that have been read, newest first. Each has its `first` and `last` epoch and its `alerts`,
// also newest first, and `isOldest` if the epoch before it is no longer kept.
const runs = [];

// Reads back from the `latest()` epoch until there are enough alerts, or no more. New epochs go first.
async function showAlerts(latest, get) {
  while (latest() !== null) {
    if (latest() > (runs[0]?.last ?? -1)) runs.unshift({ first: latest() + 1, last: latest(), alerts: [] });
    const place = runs.findIndex((run, at) => run.first > 0 && !run.isOldest && alertsUpTo(at) < MOST_ALERTS);
    if (place < 0) return;
    try {
      await readBack(place, get);
      byId("alerts-trouble").textContent = "";
    } finally {
      if (runs[0].first > runs[0].last && !runs[0].isOldest) runs.shift();
    }
    drawAlerts();
  }
}

const alertsUpTo = (place) => runs.slice(0, place + 1).flatMap((run) => run.alerts).length;

// Adds a few earlier epochs to a run, and joins it to the run before if they meet.
async function readBack(place, get) {
  const [run, before] = runs.slice(place);
  const length = Math.min(EPOCHS_AT_A_TIME, run.first - (before ? before.last + 1 : 0));
  for (const alerts of await Promise.all(Array.from({ length }, (_, back) => alertsOf(run.first - 1 - back, get)))) {
    if (alertsUpTo(place) >= MOST_ALERTS || (run.isOldest = !alerts)) break;
    run.first--;
    run.alerts.push(...alerts);
  }
  if (before?.last === run.first - 1) runs.splice(place, 2, { ...before, last: run.last, alerts: [...run.alerts, ...before.alerts] });

  const full = runs.findIndex((_, at) => alertsUpTo(at) >= MOST_ALERTS);
  if (full >= 0) {
    const { alerts, first, isPartial } = runs[full];
    const [dropped] = alerts.splice(MOST_ALERTS - alertsUpTo(full - 1));
    const { epoch } = alerts.at(-1);
    Object.assign(runs[full], { first: epoch, isPartial: dropped?.epoch === epoch || (isPartial && first === epoch) });
    runs.length = full + 1;
  }
}

// One more of an epoch's alerts than can be shown, if it has so many, or null if they are no longer kept.
async function alertsOf(epoch, get) {
  const alerts = [];
  try {
    for (let after = ""; after !== null && alerts.length <= MOST_ALERTS; ) {
      const page = await get(`/v1/alerts/${epoch}?max_size=${ALERT_MAX_SIZE}&limit=${MOST_ALERTS + 1}${after}`);
      alerts.push(...page.rings.map((alert) => ({ epoch, item: describeAlert(alert, page) })));
      after = page.next && `&after=${page.next}`;
    }
  } catch (error) {
    if (error.status === 410) return null;
    throw error;
  }
  return alerts;
}

function drawAlerts() {
  const items = runs.flatMap((run, place) => {
    const gap = () => `The alerts of epochs ${runs[place + 1].last + 1} to ${run.first - 1} ${run.isOldest ? "are no longer kept" : "have yet to be read"}.`;
    return [...run.alerts.map((it) => it.item), ...(runs[place + 1] ? [html("li", { class: "note" }, gap())] : [])];
  });
  // Replacing a row would lose a click or a selection in it.
  const shown = byId("alerts").children;
  if (items.length !== shown.length || items.some((item, place) => item !== shown[place])) byId("alerts").replaceChildren(...items);

  const [{ first, isOldest, isPartial }, count] = [runs.at(-1), alertsUpTo(runs.length)];
  const rest = count === MOST_ALERTS ? `${isPartial ? `Epoch ${first} has more. ` : ""}The command “alerts” lists them all.`
    : isOldest ? "Earlier ones are no longer kept."
    : first > 0 ? "Earlier epochs have yet to be read." : "";
  const covered = first > runs[0].last ? "No epoch's alerts can be read yet." : `${counted(count, "alert")} in epochs ${first} to ${runs[0].last}. ${rest}`;
  byId("alerts-covered").textContent = covered;
}

function describeAlert(alert, { epoch, closed_at, loading }) {
  const count = (ids, what) => ids.length ? `; ${grouped(ids.length)}${alert.truncated && ids.length === 1000 ? " or more" : ""} ${what}` : "";
  const what = ` has ${describeSize(alert)}${count(alert.joined, "joined")}${count(alert.left, "left")}`;
  const time = closed_at ? `, ${closed_at.slice(0, 19).replace("T", " ")} UTC` : "";
  const when = html("small", {}, `epoch ${epoch}${time}${loading ? ", during a load" : ""} `);
  const name = ([label, ids]) => {
    const some = ids.slice(0, NAMED_IN_ALERT).flatMap((id) => [", ", showId(id)]).slice(1);
    return html("div", { class: "note" }, `${label}: `, ...some, ids.length > NAMED_IN_ALERT ? " and others" : "");
  };
  const lists = Object.entries({ Flagged: alert.flagged_members, Cleared: alert.cleared ?? [], Joined: alert.joined, Left: alert.left });
  // The path from an account that has just joined is what explains the alert.
  const link = accountLink(alert.joined.at(-1) ?? alert.ring, epoch, spell(alert.ring));
  return html("li", {}, when, link, what, ...lists.filter(([, ids]) => ids.length).map(name));
}

// A caption, and the rings.
async function listRings({ value: query, textContent: title }, get) {
  const { epoch, rings } = await get(`/v1/rings?limit=${LISTED_RINGS}${query}`);
  const items = rings.map((ring) => html("li", {}, accountLink(ring.ring, epoch), ` has ${describeSize(ring)}`));
  return [`${title} rings as of epoch ${epoch}${items.length ? ":" : ": there are none."}`, ...items];
}
