// The latest alerts, and the lists of rings.

const MOST_ALERTS = 50;
// The page reads at most so many epochs to catch up.
const MOST_ALERT_EPOCHS = 30;
const ALERT_MAX_SIZE = 1000;
const LISTED_RINGS = 10;

let nextAlertEpoch = 0;

async function showAlerts(latest, get) {
  const [list, first] = [byId("alerts"), Math.max(nextAlertEpoch, latest + 1 - MOST_ALERT_EPOCHS)];
  const remark = (text) => html("li", { class: "note" }, `${text} The command “alerts” lists them all.`);
  if (nextAlertEpoch > 0 && first > nextAlertEpoch) list.prepend(remark(`Epochs ${nextAlertEpoch} to ${first - 1} were skipped.`));
  for (nextAlertEpoch = first; nextAlertEpoch <= (latest ?? -1); nextAlertEpoch++) {
    const page = await get(`/v1/alerts/${nextAlertEpoch}?max_size=${ALERT_MAX_SIZE}&limit=${LISTED_RINGS}`);
    if (page.next) list.prepend(remark(`Epoch ${page.epoch} has more alerts.`));
    list.prepend(...page.rings.map((alert) => describeAlert(alert, page)));
  }
  [...list.children].slice(MOST_ALERTS).forEach((item) => item.remove());
}

function describeAlert(alert, { epoch, loading }) {
  const count = (ids, what) => ids.length ? `; ${grouped(ids.length)}${alert.truncated && ids.length === 1000 ? " or more" : ""} ${what}` : "";
  const what = ` has ${describeSize(alert)}${count(alert.joined, "joined")}${count(alert.left, "left")}`;
  const when = html("small", {}, `epoch ${epoch}${loading ? ", during a load" : ""} `);
  // The path from an account that has just joined is what explains the alert.
  return html("li", {}, when, accountLink(alert.joined.at(-1) ?? alert.ring, epoch, alert.ring), what);
}

async function listRings(query, get) {
  const { epoch, rings } = await get(`/v1/rings?limit=${LISTED_RINGS}${query}`);
  const items = rings.map((ring) => html("li", {}, accountLink(ring.ring, epoch), ` has ${describeSize(ring)}`));
  return items.length ? items : [html("li", { class: "note" }, `There are none as of epoch ${epoch}.`)];
}
