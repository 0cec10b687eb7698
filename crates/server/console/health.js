// The nodes, and in one sentence, whether anything is being held back.

// A healthy epoch is waited for too, but it is over within a couple of readings.
const STALLED_AFTER_MS = 1000;
let waiting = { epoch: null, since: 0 };

function showVerdict(words, trouble) {
  byId("verdict").textContent = words;
  byId("verdict").classList.toggle("trouble", trouble);
}

function showHealth(status) {
  const { job, cluster, node, workers, checkpoint, holding_back: blocker } = status;
  byId("identity").textContent = `${job} · ${counted(workers, "worker")} · cluster ${cluster} · seen from node ${node}`;
  byId("checkpoint").textContent = checkpoint ? `checkpoint at epoch ${checkpoint.epoch}` : "no checkpoint yet";

  if (waiting.epoch !== blocker?.epoch) waiting = { epoch: blocker?.epoch, since: performance.now() };
  const stalled = Boolean(blocker) && performance.now() - waiting.since > STALLED_AFTER_MS;
  const down = status.nodes.filter((it) => it.state !== "up").length;
  const sentences = [
    status.announced_epoch === null ? "No epoch is final yet." : `Epoch ${status.announced_epoch} is final.`,
    `Epoch ${status.open_epoch} is open.`,
    blocker ? `Epoch ${blocker.epoch} is held back: ${blocker.reason}.` : "Nothing is held back.",
    status.refusing_input && `Input is being refused: ${status.refusing_input}.`,
    ...status.bottlenecks.map((it) => `At present ${it.description}.`),
    status.warning && `Warning: ${status.warning}.`,
    down > 0 && `${down} of ${status.nodes.length} nodes ${down === 1 ? "is" : "are"} down.`,
  ];
  showVerdict(sentences.filter(Boolean).join(" "), stalled || down > 0 || Boolean(status.refusing_input || status.warning));

  const tile = ({ id, address, state, workers }) => {
    const holding = stalled && blocker.nodes.includes(id) ? " holding" : "";
    const role = id === status.leader ? ", leader" : "";
    const limits = status.bottlenecks.filter((it) => it.nodes.includes(id)).map((it) => `limited by ${it.resource}`);
    const details = [address, counted(workers, "worker") + role, ...limits].map((words) => html("small", {}, words));
    return html("li", { class: state + holding }, `node ${id}: ${state}`, ...details);
  };
  byId("nodes").replaceChildren(...status.nodes.map(tile));
}

// Without a current status, any node may be up or down.
function doubtNodes() {
  for (const tile of byId("nodes").children) {
    tile.className = "unknown";
    tile.firstChild.data = tile.firstChild.data.replace(/: .*/, ": unknown");
  }
}
