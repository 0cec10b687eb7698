// Some accounts and their links, laid out by d3-force.

const [GRAPH_WIDTH, GRAPH_HEIGHT, GRAPH_MARGIN] = [560, 380, 40];
// With more accounts than this, only the two ends of the path are labelled.
const MOST_LABELLED = 25;

function drawGraph({ members, links, flagged_members }, sought, path, epoch, newLinks) {
  const nodes = members.map((id) => ({ id }));
  const edges = links.map((link) => ({ source: link.from, target: link.to, isNew: newLinks.includes(link) }));
  d3.forceSimulation(nodes)
    .force("links", d3.forceLink(edges).id((node) => node.id).iterations(3))
    .force("apart", d3.forceManyBody().strength(-60))
    .force("flat", d3.forceY().strength(0.02))
    .velocityDecay(0.15)
    .stop()
    .tick(300);
  fitToPicture(nodes);

  const isOnPath = ({ source, target }) =>
    path.includes(source.id) && path.includes(target.id);
  const line = (edge) => {
    const { source, target } = edge;
    const ends = { x1: source.x, y1: source.y, x2: target.x, y2: target.y };
    return svg("line", { class: `link${isOnPath(edge) ? " on-path" : ""}${edge.isNew ? " new" : ""}`, ...ends });
  };
  const dot = ({ id, x, y }) => {
    const marks = [id === sought && "sought", flagged_members.includes(id) && "flagged"].filter(Boolean);
    const name = spell(id);
    const label = name.length > 20 ? `${name.slice(0, 10)}…${name.slice(-8)}` : name;
    const isLabelled = nodes.length <= MOST_LABELLED || id === sought || id === path.at(-1);
    return svg(
      "a",
      { href: addressOf(id, epoch) },
      svg("title", {}, name),
      svg("circle", { class: ["member", ...marks].join(" "), cx: x, cy: y, r: marks.length ? 7 : 4.5 }),
      svg("text", { class: "middle", x, y: y - 11 }, isLabelled ? label : ""),
    );
  };
  const picture = { viewBox: `0 0 ${GRAPH_WIDTH} ${GRAPH_HEIGHT}`, role: "group", "aria-label": "The ring's links" };
  edges.sort((a, b) => isOnPath(a) - isOnPath(b));
  return svg("svg", picture, ...edges.map(line), ...nodes.reverse().map(dot));
}

// Centres the nodes. A small graph is enlarged only so far.
function fitToPicture(nodes) {
  const axes = Object.entries({ x: GRAPH_WIDTH, y: GRAPH_HEIGHT }).map(([axis, room]) => {
    const [low, high] = [Math.min, Math.max].map((end) => end(...nodes.map((node) => node[axis])));
    return { axis, room, middle: (low + high) / 2, scale: (room - 2 * GRAPH_MARGIN) / (high - low) };
  });
  const scale = Math.min(3, ...axes.map((it) => it.scale));
  for (const node of nodes) {
    for (const { axis, room, middle } of axes) node[axis] = room / 2 + (node[axis] - middle) * scale;
  }
}
