// An account's ring, drawn as its members in a circle. Ids stay strings: they need all 64 bits.

const MOST_DRAWN = 60;
const RADIUS = 110;

async function findRing(account, get) {
  const { epoch, ring, size } = await get(`/v1/accounts/${encodeURIComponent(account)}`);
  if (size === 1) return [html("p", {}, `As of epoch ${epoch}, account ${account} has no links.`)];

  const page = await get(`/v1/rings/${ring}/members?epoch=${epoch}&limit=${MOST_DRAWN}`);
  const members = [...new Set([account, ...page.members])].slice(0, MOST_DRAWN);
  const some = members.length < size ? ` Here are ${members.length} of them.` : "";
  const caption = `As of epoch ${epoch}, account ${account} is in ring ${ring}, of ${grouped(size)} accounts.${some}`;
  return [html("p", {}, caption), drawRing(members, size)];
}

// The first member is the one that was asked about.
function drawRing(members, size) {
  const member = (id, index) => {
    const angle = (360 * index) / members.length - 90;
    const upsideDown = angle > 90;
    const place = upsideDown
      ? { class: "end", x: -RADIUS - 10, y: 4, transform: "rotate(180)" }
      : { x: RADIUS + 10, y: 4 };
    return svg(
      "g",
      { transform: `rotate(${angle})` },
      svg("title", {}, id),
      svg("circle", index === 0 ? { class: "member sought", cx: RADIUS, r: 7 } : { class: "member", cx: RADIUS, r: 4.5 }),
      svg("text", place, id.length > 7 ? `…${id.slice(-6)}` : id),
    );
  };
  return svg(
    "svg",
    { viewBox: "-175 -175 350 350", role: "img", "aria-label": "The ring's members" },
    svg("circle", { class: "band", r: RADIUS }),
    svg("text", { class: "middle title", y: 5 }, `${grouped(size)} accounts`),
    ...members.map(member),
  );
}
