// A bar for each recent epoch, against the target.

const TARGET_MS = 300;
const FEWEST_BARS = 60;

function showLatency(timings) {
  // Epoch 0 is usually a bulk load, which would flatten everything else.
  const timed = timings.filter((timing) => timing.epoch > 0);
  showFigures(timed);

  const chart = byId("latency");
  const [left, right, top, bottom] = [60, chart.clientWidth, 14, 168];
  const highest = Math.max(TARGET_MS * 1.1, ...timed.map((timing) => timing.latency_ms));
  const y = (ms) => bottom - ((bottom - top) * ms) / highest;
  const pitch = (right - left) / Math.max(FEWEST_BARS, timed.length);

  const level = (ms, line, label) => [
    svg("path", { class: line, d: `M${left} ${y(ms)}H${right}` }),
    svg("text", { class: `end ${label}`, x: left - 6, y: y(ms) + 4 }, `${Math.round(ms)} ms`),
  ];
  const bar = ({ epoch, latency_ms: ms }, index) => {
    const [x, height] = [left + index * pitch, Math.max(1, bottom - y(ms))];
    const kind = ms > TARGET_MS ? "bar late" : "bar";
    const tip = svg("title", {}, `epoch ${epoch}: ${ms.toFixed(1)} ms`);
    const shape = svg("rect", { class: kind, x, y: bottom - height, width: pitch * 0.8, height });
    const choice = svg("rect", { class: "choice", "data-epoch": epoch, x, y: top, width: pitch, height: bottom - top }, tip);
    if (epoch % (pitch < 6 ? 30 : 10) !== 0) return [shape, choice];
    return [shape, choice, svg("text", { class: "middle", x: x + pitch * 0.4, y: bottom + 15 }, epoch)];
  };
  const levels = highest > TARGET_MS * 1.5 ? [highest] : [0, 100, 200];
  chart.replaceChildren(
    ...levels.flatMap((ms) => level(ms, "grid", "")),
    ...timed.flatMap(bar),
    ...level(TARGET_MS, "target", "late"),
  );
}

function showFigures(timed) {
  const sorted = timed.map((timing) => timing.latency_ms).sort((a, b) => a - b);
  const percentile = (share) => sorted[Math.ceil(sorted.length * share) - 1];
  const inMs = (ms) => (ms === undefined ? "–" : `${ms.toFixed(ms < 100 ? 1 : 0)} ms`);
  const latest = timed.at(-1);
  const figures = {
    latest: inMs(latest?.latency_ms),
    p50: inMs(percentile(0.5)),
    p99: inMs(percentile(0.99)),
    [`over ${TARGET_MS} ms`]: `${sorted.filter((ms) => ms > TARGET_MS).length} of ${sorted.length}`,
    "changes in the latest": latest ? grouped(latest.changes) : "–",
  };
  const figure = ([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value));
  byId("figures").replaceChildren(...Object.entries(figures).map(figure));
}
