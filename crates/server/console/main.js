// Asks this node for its readings twice a second, and hands each to its panel.

const REFRESH_MS = 500;
// A status that takes longer than this leaves the page out of date.
const LATE_STATUS_MS = 2000;

let readingAlerts = null;
let hasNumericIds = false;

function showStale(words) {
  document.querySelector("main").classList.add("stale");
  showVerdict(words, true);
  doubtNodes();
}

function showStatus(status) {
  hasNumericIds = !status.ids;
  document.querySelector("main").classList.remove("stale");
  showHealth(status);
}

async function refresh() {
  const late = setInterval(showStale, LATE_STATUS_MS, "This node is slow to answer, so this page may be out of date.");
  const errors = (await Promise.allSettled([
    get("/v1/status").then((it) => checkHistory(it, (path) => ask("HEAD", path))).then(showStatus),
    get("/v1/timings").then(showLatency),
    get("/v1/dataflow").then(showDataflow),
    findPanels(),
  ])).map((it) => it.reason);
  clearInterval(late);
  const [ofStatus, ofTimings, ofDataflow] = errors;
  askForTokenIf([ofStatus, ofTimings]);
  if (ofDataflow) byId("dataflow").replaceChildren(note(ofDataflow));
  if (ofStatus instanceof HistoryChanged) {
    byId("rings").inert = true;
    return showStale(`${ofStatus.message} This page has stopped; reload it to follow the new history.`);
  }
  if (ofStatus) showStale(`This node has no current view of the cluster: ${ofStatus.message}`);
  // Reads wait while workers recover, which is when the other panels must not.
  if (!ofStatus && !byId("rings").hidden) {
    readingAlerts ??= showAlerts(() => (byId("rings").inert ? null : seen.epoch), get)
      .catch((error) => (byId("alerts-trouble").textContent = error.message))
      .finally(() => (readingAlerts = null));
  }
  setTimeout(refresh, REFRESH_MS);
}

let routes = null;

// Every job gets this console, but only one with rings gets their panels.
async function findPanels() {
  routes ??= (await get("/openapi.json")).paths;
  byId("rings").hidden = !("/v1/rings/{id}/members" in routes);
}

byId("latency").onpointerdown = async ({ target: { dataset: { epoch } } }) => {
  if (!epoch) return;
  const draw = (timeline) => drawTimeline(timeline, byId("latency").clientWidth);
  byId("timeline").replaceChildren(await get(`/v1/epochs/${epoch}/trace?timeline=true`).then(draw, note));
  byId("traced-epoch").textContent = `Epoch ${epoch}`;
  byId("traced").hidden = false;
};

// Only the latest request for a panel may fill it.
const requests = { ring: 0, list: 0 };
// Whether the search box has been typed in since it was given the address's account.
let isEdited = false;
// Whether the address's ring could not be shown.
let hasFailed = false;

const inAddress = (name) => new URLSearchParams(location.hash.slice(1)).get(name);

// The page's address says which ring is shown, and as of which epoch.
async function showRing() {
  const [account, epoch, request] = [inAddress("account") ?? "", inAddress("epoch"), ++requests.ring];
  const show = (...parts) => request === requests.ring && byId("ring").replaceChildren(...parts);
  const getIfWanted = (...question) => (request === requests.ring ? get(...question) : Promise.reject(new Error()));
  [byId("account").value, isEdited, hasFailed] = [account, false, false];
  if (!account) return show();
  const focused = byId("epochs")?.contains(document.activeElement) && document.activeElement;
  // On a narrow screen the panel is below the lists.
  if (byId("search").getBoundingClientRect().top > innerHeight) byId("search").scrollIntoView();
  show(html("p", { class: "note" }, "Looking up ", showId(account), "…"));
  try {
    const ring = await findRing(account, epoch, get);
    if (request === requests.ring) history.replaceState(null, "", addressOf(account, ring.epoch));
    show(...(await describeRing(account, ring, getIfWanted)));
    // Stepping through epochs must not lose the keyboard's place.
    const isSame = (it) => it.tagName === focused.tagName && it.textContent === focused.textContent;
    if (focused && document.activeElement === document.body) [...(byId("epochs")?.children ?? [])].find(isSame)?.focus();
  } catch (error) {
    hasFailed ||= request === requests.ring;
    show(note(error), inAddress("epoch") ? accountLink(account, null, "Show the latest epoch") : "");
  }
}

onhashchange = showRing;
// A link to the present address changes nothing by itself, and is clicked to try again.
onclick = ({ target }) => void (target.closest("a")?.href === location.href && showRing());

byId("alerts").onpointerleave = drawAlerts;
byId("alerts").parentElement.onpointerleave = releaseAlerts;
byId("earlier-alerts").onclick = showEarlierAlerts;

byId("max-size").value = alertMaxSize;
byId("filter").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("max size", byId("max-size").valueAsNumber);
  // Every epoch has to be read again.
  location.reload();
};

byId("search").onsubmit = (event) => {
  event.preventDefault();
  const [typed, shown] = [byId("account").value, inAddress("account")];
  // The box drops the line breaks of an id that it is given. Spaces count in a text id.
  const account = isEdited || !shown ? typed : shown;
  // Trying again must not change the epoch.
  if (isEdited || !hasFailed) history.pushState(null, "", addressOf(hasNumericIds ? account.trim() : account));
  showRing();
};

byId("account").oninput = () => (isEdited = true);

for (const button of byId("lists").querySelectorAll("button")) {
  button.onclick = async () => {
    const request = ++requests.list;
    const show = (caption, ...items) => {
      if (request !== requests.list) return;
      byId("listed-caption").textContent = caption;
      byId("listed").replaceChildren(...items);
    };
    show("Reading…");
    show(...(await listRings(button, get).catch((error) => [error.message])));
  };
}

refresh();
showRing();
