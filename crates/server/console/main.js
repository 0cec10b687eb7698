// Asks this node for its readings twice a second, and hands each to its panel.

const REFRESH_MS = 500;
const TIMEOUT_MS = 10000;

async function ask(method, path) {
  const token = sessionStorage.getItem("token");
  const headers = { ...heardOfNodes(), ...(token && { authorization: `Bearer ${token}` }) };
  const response = await fetch(path, { method, headers, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => {
    throw new Error("it does not answer; try the console of another node");
  });
  hearOfNodes(response.headers);
  return response;
}

async function get(path) {
  const response = await ask("GET", path);
  byId("sign-in").hidden = response.status !== 401;
  document.querySelector("main").hidden = response.status === 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

const note = (error) => html("p", { class: "note" }, error.message);

async function refresh() {
  const [status] = await Promise.allSettled([
    get("/v1/status").then((it) => checkHistory(it, (path) => ask("HEAD", path))).then(showHealth),
    get("/v1/timings").then(showLatency),
    get("/v1/dataflow").then(showDataflow, (error) => byId("dataflow").replaceChildren(note(error))),
  ]);
  document.querySelector("main").classList.toggle("stale", status.status === "rejected");
  if (status.reason instanceof HistoryChanged) {
    byId("search").inert = true;
    return showVerdict(`${status.reason.message} This page has stopped; reload it to follow the new history.`, true);
  }
  if (status.reason) showVerdict(`This node has no current view of the cluster: ${status.reason.message}`, true);
  setTimeout(refresh, REFRESH_MS);
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  event.target.reset();
};

byId("latency").onpointerdown = async ({ target: { dataset: { epoch } } }) => {
  if (!epoch) return;
  const draw = (timeline) => drawTimeline(timeline, byId("latency").clientWidth);
  byId("timeline").replaceChildren(await get(`/v1/epochs/${epoch}/trace?timeline=true`).then(draw, note));
  byId("traced-epoch").textContent = `Epoch ${epoch}`;
  byId("traced").hidden = false;
};

byId("search").onsubmit = async (event) => {
  event.preventDefault();
  const found = await findRing(byId("account").value.trim(), get).catch((error) => [note(error)]);
  byId("ring").replaceChildren(...found);
};

// Every job gets this console, but only one with rings gets the search.
fetch("/openapi.json").then(async (response) => {
  byId("rings").hidden = !("/v1/rings/{id}/members" in (await response.json()).paths);
});
refresh();
