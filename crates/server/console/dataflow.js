// The dataflow, an operator to a row. Edges run down the left, and loops are shaded.

const ROW = 32;
const SPINE = 80;
const INDENT = 14;
const PLUMBING = new Set(["enter", "leave", "concat", "feedback", "map", "flat_map", "filter", "send_to", "exchange", "broadcast"]);

function showDataflow(operators) {
  const rows = inFlowOrder(withoutPlumbing(operators));
  const y = (id) => ROW * (rows.findIndex((operator) => operator.id === id) + 0.5);

  const shades = (operator, row) =>
    Array.from({ length: operator.depth }, (_, loop) =>
      svg("rect", { class: "loop", x: SPINE + INDENT * (loop + 1), y: ROW * row, width: "100%", height: ROW }),
    );
  const edge = (from, to, kind) => {
    if (from === to) return svg("circle", { class: kind, cx: SPINE - 12, cy: y(to), r: 10 });
    const drop = y(to) - y(from);
    const bulge = drop === ROW ? 0 : Math.min(SPINE * 1.2, 14 + Math.abs(drop) * 0.35);
    return svg("path", { class: kind, d: `M${SPINE} ${y(from)}c${-bulge} 0 ${-bulge} ${drop} 0 ${drop}` });
  };
  const edges = ({ id, next, feedback }) => [
    ...next.map((to) => edge(id, to, "edge")),
    ...feedback.map((to) => edge(id, to, "edge feedback")),
  ];
  const label = ({ id, name, depth, frontier }) =>
    svg(
      "g",
      { class: frontier ? "operator waits" : "operator" },
      svg("circle", { cx: SPINE, cy: y(id), r: 4.5 }),
      svg("text", { class: "name", x: SPINE + 8 + INDENT * Math.max(1, depth), y: y(id) + 4 }, name),
      svg("text", { class: "frontier end", x: "98%", y: y(id) + 4 }, describeFrontier(frontier)),
    );
  const parts = [...rows.flatMap(shades), ...rows.flatMap(edges), ...rows.map(label)];
  byId("dataflow").replaceChildren(svg("svg", { height: ROW * rows.length }, ...parts));
}

function describeFrontier(frontier) {
  if (!frontier) return "never waits";
  return frontier.join(" ") || "finished";
}

// Leaves out operators that only pass records on or reshape them, and joins up the edges through them.
function withoutPlumbing(operators) {
  const numbered = new Map(operators.map((operator) => [operator.id, operator]));
  // An input is several operators of one name, of which the last is enough to show.
  const isSource = (it) => it.next.length > 0 && it.next.every((id) => numbered.get(id).name === it.name);
  const isUnheard = (it) => it.name === "epochs" && it.next.length === 0;
  const hidden = new Set(operators.filter((it) => !it.frontier && (PLUMBING.has(it.name) || isSource(it) || isUnheard(it))));

  const joinedUp = (operator) => {
    const [next, feedback, seen] = [new Set(), new Set(), new Set()];
    const follow = (id, later) => {
      if (!hidden.has(numbered.get(id))) return (later ? feedback : next).add(id);
      if (seen.has(`${id} ${later}`)) return;
      seen.add(`${id} ${later}`);
      leave(numbered.get(id), later);
    };
    const leave = (from, later) => {
      from.next.forEach((id) => follow(id, later));
      from.feedback.forEach((id) => follow(id, true));
    };
    leave(operator, false);
    return { ...operator, next: [...next], feedback: [...feedback] };
  };
  return operators.filter((it) => !hidden.has(it)).map(joinedUp);
}

// Each operator comes after those that send to it, leaving feedback aside.
function inFlowOrder(operators) {
  const [seen, rows] = [new Set(), []];
  const place = (operator) => {
    if (seen.has(operator)) return;
    seen.add(operator);
    operators.filter((other) => other.next.includes(operator.id)).forEach(place);
    rows.push(operator);
  };
  operators.filter((operator) => operator.next.length === 0).reverse().forEach(place);
  return rows;
}
