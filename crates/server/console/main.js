// Asks this node for its readings twice a second, and hands each to its panel.

const REFRESH_MS = 500;
const TIMEOUT_MS = 10000;

async function ask(method, path, body) {
  const token = sessionStorage.getItem("token");
  const headers = { ...heardOfNodes(), ...(token && { authorization: `Bearer ${token}` }) };
  const response = await fetch(path, { method, headers, body, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => {
    throw new Error("it does not answer; try the console of another node");
  });
  hearOfNodes(response.headers);
  return response;
}

// With a `question`, it is a POST that only reads.
async function get(path, question) {
  const response = await ask(question ? "POST" : "GET", path, JSON.stringify(question));
  byId("sign-in").hidden = response.status !== 401;
  document.querySelector("main").hidden = response.status === 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

const note = (error) => html("p", { class: "note" }, error.message);

let readingAlerts = null;

async function refresh() {
  const [status] = await Promise.allSettled([
    get("/v1/status").then((it) => checkHistory(it, (path) => ask("HEAD", path))).then(showHealth),
    get("/v1/timings").then(showLatency),
    get("/v1/dataflow").then(showDataflow, (error) => byId("dataflow").replaceChildren(note(error))),
  ]);
  document.querySelector("main").classList.toggle("stale", status.status === "rejected");
  if (status.reason instanceof HistoryChanged) {
    byId("rings").inert = true;
    return showVerdict(`${status.reason.message} This page has stopped; reload it to follow the new history.`, true);
  }
  if (status.reason) showVerdict(`This node has no current view of the cluster: ${status.reason.message}`, true);
  // Reads wait while workers recover, which is when the other panels must not.
  if (status.status === "fulfilled" && !byId("rings").hidden) {
    readingAlerts ??= showAlerts(seen.epoch, get).then(() => "", (error) => error.message).then((trouble) => {
      [byId("alerts-trouble").textContent, readingAlerts] = [trouble, null];
    });
  }
  setTimeout(refresh, REFRESH_MS);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  event.target.reset();
  showRing();
};

byId("latency").onpointerdown = async ({ target: { dataset: { epoch } } }) => {
  if (!epoch) return;
  const draw = (timeline) => drawTimeline(timeline, byId("latency").clientWidth);
  byId("timeline").replaceChildren(await get(`/v1/epochs/${epoch}/trace?timeline=true`).then(draw, note));
  byId("traced-epoch").textContent = `Epoch ${epoch}`;
  byId("traced").hidden = false;
};

// The page's address says which ring is shown.
async function showRing() {
  const { hash } = location;
  const wanted = new URLSearchParams(hash.slice(1));
  if (!wanted.get("account")) return;
  byId("account").value = wanted.get("account");
  const found = await findRing(wanted.get("account"), wanted.get("epoch"), get).catch((error) => [
    note(error),
    wanted.has("epoch") ? accountLink(wanted.get("account"), null, "Show the latest epoch") : "",
  ]);
  if (hash === location.hash) byId("ring").replaceChildren(...found);
}

onhashchange = showRing;

byId("search").onsubmit = (event) => {
  event.preventDefault();
  history.pushState(null, "", accountLink(byId("account").value.trim()).href);
  showRing();
};

for (const button of byId("lists").querySelectorAll("button")) {
  button.onclick = async () =>
    byId("listed").replaceChildren(...(await listRings(button.value, get).catch((error) => [note(error)])));
}

// Every job gets this console, but only one with rings gets their panels.
fetch("/openapi.json").then(async (response) => {
  byId("rings").hidden = !("/v1/rings/{id}/members" in (await response.json()).paths);
});
refresh();
showRing();
