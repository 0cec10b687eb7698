// An account's ring: what is read of it, and what is said and offered about it. Ids stay strings.

const MOST_DRAWN = 120;
// Of one account's links in a larger ring, so that a hub does not fill the picture.
const MOST_FOLLOWED = 12;

// A link that shows an account's ring. Its address can be shared.
const accountLink = (account, epoch, text = account) =>
  html("a", { class: "id", href: `#${new URLSearchParams({ account, ...(epoch != null && { epoch }) })}` }, text);

const describeSize = ({ size, flagged, kinds }) =>
  `${grouped(size)} account${size === 1 ? "" : "s"}` +
  (kinds ? ` (${Object.entries(kinds).map(([kind, count]) => `${grouped(count)} ${kind}`).join(", ")})` : "") +
  (flagged ? `, ${grouped(flagged)} flagged` : "");

async function findRing(account, wantedEpoch, get) {
  const id = encodeURIComponent(account);
  const ring = await get(`/v1/accounts/${id}${wantedEpoch ? `?epoch=${encodeURIComponent(wantedEpoch)}` : ""}`);
  const { epoch, size, flagged } = ring;
  const read = (path, body) => get(`${path}epoch=${epoch}`, body);
  const start = `As of epoch ${epoch}, account ${account}`;
  if (size === 1) return [html("p", {}, `${start} has no links that connect.${flagged ? " It is flagged." : ""}`)];

  // A number may have been typed with leading zeros.
  const sought = ring.ids ? account : String(BigInt(account));
  const evidence = () => read(`/v1/rings/${id}/evidence?`);
  const nearest = flagged ? await read(`/v1/paths?from=${id}&to_flagged=true&`).catch((error) => error) : {};
  const path = nearest.path ?? [];
  const graph = await (size <= MOST_DRAWN ? evidence() : explore(sought, ring.ring, path, read));
  const some = graph.members.length < size
    ? ` Here are ${graph.members.length} near it${path.length ? ", with only the nearest flag marked" : ""}. Click one to go on from there.`
    : "";
  return [
    html("p", {}, `${start} is in ring ${ring.ring}, of ${describeSize(ring)}.${some}`),
    drawGraph(graph, sought, path, epoch),
    nearest instanceof Error ? html("p", { class: "note" }, nearest.message) : describePath(path, epoch),
    html(
      "p",
      { class: "actions" },
      download("Download evidence", `ring-${epoch}.json`, async () => JSON.stringify(await evidence(), null, 1)),
      download("Download members", `ring-${epoch}.csv`, async () => membersAsCsv(await evidence())),
      accountLink(account, epoch, "The address of this view"),
    ),
  ];
}

// The accounts nearest to `start` in its ring, and those on `path`, in the form of evidence.
async function explore(start, ring, path, read) {
  const members = new Set([start, ...path]);
  const links = path.slice(1).map((to, index) => ({ from: path[index], to }));
  const waiting = [...members];
  while (waiting.length && members.size < MOST_DRAWN) {
    const linksOf = (id) => read(`/v1/accounts/${encodeURIComponent(id)}/links?limit=${MOST_FOLLOWED}&`);
    const found = (await Promise.all(waiting.splice(0, 6).map(linksOf))).flatMap((page) => page.links);
    // An account's own links include those that connect nothing.
    const { accounts } = await read("/v1/lookup?", { accounts: found.map((link) => link.to) });
    for (const link of found.filter((_, index) => accounts[index].ring === ring)) {
      if (!members.has(link.to) && members.size < MOST_DRAWN) {
        members.add(link.to);
        waiting.push(link.to);
      }
      if (members.has(link.to)) links.push(link);
    }
  }
  return { members: [...members], links, flagged_members: path.slice(-1) };
}

function describePath(path, epoch) {
  if (path.length < 2) return html("p", { id: "path" }, path.length ? "This account is flagged." : "");
  const steps = path.flatMap((id) => [" → ", accountLink(id, epoch)]).slice(1);
  return html("p", { id: "path" }, "The path to the nearest flagged account: ", ...steps);
}

function download(label, name, make) {
  const button = html("button", { type: "button" }, label);
  button.onclick = async () => {
    try {
      const href = URL.createObjectURL(new Blob([await make()]));
      html("a", { href, download: name }).click();
      URL.revokeObjectURL(href);
    } catch (error) {
      button.replaceWith(html("span", { class: "note" }, error.message));
    }
  };
  return button;
}

// A spreadsheet would run a cell that begins like a formula, unless an apostrophe comes first.
function membersAsCsv({ members, flagged_members }) {
  const flagged = new Set(flagged_members);
  const cell = (id) => `"${id.replace(/^(?=[\s=+@-])/, "'").replaceAll('"', '""')}"`;
  return `\ufeffaccount,flagged\r\n${members.map((id) => `${cell(id)},${flagged.has(id)}\r\n`).join("")}`;
}
