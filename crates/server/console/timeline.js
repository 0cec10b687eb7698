// What this node did around one epoch: a row for each of its parts, darker where that was busier.

const ROW_HEIGHT = 20;

function drawTimeline({ start_ms: start, end_ms: end, milestones, rows }, width) {
  const [left, top] = [120, 14 * milestones.length + 4];
  const bottom = top + rows.length * ROW_HEIGHT;
  const x = (ms) => left + ((width - left) * (ms - start)) / (end - start);

  const row = ([name, amounts], index) => {
    const [y, most, pitch] = [top + index * ROW_HEIGHT, Math.max(...amounts), (width - left) / amounts.length];
    const slice = (amount, place) => {
      const box = { x: left + place * pitch, y: y + 2, width: pitch, height: ROW_HEIGHT - 4 };
      return amount ? [svg("rect", { class: "busy", opacity: 0.2 + (0.8 * amount) / most, ...box })] : [];
    };
    return [
      svg("path", { class: "grid", d: `M${left} ${y + ROW_HEIGHT}H${width}` }),
      svg("text", { class: "end", x: left - 6, y: y + 14 }, name),
      ...amounts.flatMap(slice),
    ];
  };
  // Milestones may be a few pixels apart, so each name has a line to itself.
  const milestone = ([name, ms], index) => {
    const y = top - 6 - 14 * index;
    return [
      svg("path", { class: "target", d: `M${x(ms)} ${y - 8}V${bottom}` }),
      svg("text", { class: "end", x: x(ms) - 4, y }, `${name} at ${Math.round(ms)} ms`),
    ];
  };
  const chart = { height: bottom + 20, role: "img", "aria-label": "What this node did around the epoch" };
  return svg("svg", chart, ...rows.flatMap(row), ...milestones.flatMap(milestone));
}
