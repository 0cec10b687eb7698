// An account's ring: what is read of it, and what is said about it.

const MOST_DRAWN = 120;
// Of one account's links at a turn, so that a hub does not crowd the others out of the picture.
const MOST_FOLLOWED = 12;
// The search for accounts to draw ends after so many turns, since an account may have any number of cut links.
const MOST_TURNS = 2 * MOST_DRAWN;
const LISTED_LINKS = 100;

const describeSize = ({ size, flagged, kinds }) =>
  counted(size, "account") +
  (kinds ? ` (${Object.entries(kinds).map(([kind, count]) => `${grouped(count)} ${kind}`).join(", ")})` : "") +
  (flagged ? `, ${grouped(flagged)} flagged` : "");

const describeLoad = ({ loading }) => (loading ? " A load was unfinished then, so the ring may hold only part of it." : "");

async function findRing(account, epoch, get) {
  if (epoch && !/^\d+$/.test(epoch)) throw new Error(`The epoch in this address must be a whole number, not “${epoch}”.`);
  return get(about("accounts", account) + (epoch ? `epoch=${epoch}` : ""));
}

async function describeRing(account, ring, get) {
  const { epoch, size, flagged } = ring;
  const read = (path, body) => get(`${path}epoch=${epoch}`, body);
  // A number may have been typed with leading zeros.
  const sought = ring.ids ? account : String(BigInt(account));
  const start = [`As of epoch ${epoch}, account `, showId(sought)];
  const addresses = [accountLink(account, epoch, "The address of this view"), accountLink(account, null, "Show the latest epoch")];
  const own = await linksOf(sought, null, LISTED_LINKS, read);
  const neighbours = own.links.length ? listLinks(sought, own, read) : "";
  if (size === 1) {
    const reason = { ignored: "it is ignored", over_limit: "it is over its limit" }[ring.muted];
    const others = own.links.length && "each account that it is linked to is ignored or over its limit";
    const why = reason || others ? ` that connect: ${reason || others}` : "";
    const alone = await read("/v1/links?", { accounts: [sought] });
    const sentence = html("p", {}, ...start, ` has no links${why}.${flagged ? " It is flagged." : ""}${describeLoad(alone)}`);
    return [sentence, neighbours, html("p", { class: "actions" }, ...addresses)];
  }

  const evidence = () => read(about("rings", sought, "/evidence"));
  const toFlagged = `/v1/paths?from=${encodeURIComponent(sought)}&to_flagged=true&`;
  const nearest = flagged ? await read(toFlagged).catch((error) => error) : {};
  const path = nearest.path ?? [];
  const graph = await (size <= MOST_DRAWN ? evidence() : explore(sought, ring.ring, path, read));
  const some = graph.members.length < size
    ? ` Here are ${graph.members.length} near it, with every link among them. Click one, or one of its links below, to go on from there.`
    : "";
  return [
    html("p", {}, ...start, " is in ring ", showId(ring.ring), `, of ${describeSize(ring)}.${describeLoad(graph)}${some}`),
    drawGraph(graph, sought, path, epoch),
    nearest instanceof Error ? note(nearest) : describePath(path, epoch),
    neighbours,
    html("p", { class: "actions" }, ...offerDownloads(ring, evidence), ...addresses),
  ];
}

const linksOf = (id, after, limit, read) => read(`${about("accounts", id, "/links")}limit=${limit}&${after ? `after=${after}&` : ""}`);

// The start of `path`, and the accounts nearest to it and to `start` in their ring, in the form of evidence.
async function explore(start, ring, path, read) {
  const members = new Set([start, ...path.slice(0, MOST_DRAWN)]);
  const waiting = [...members].map((id) => ({ id }));
  for (let turn = 0; turn < MOST_TURNS && waiting.length && members.size < MOST_DRAWN; turn++) {
    const asked = waiting.splice(0, 6);
    const pages = await Promise.all(asked.map(({ id, after }) => linksOf(id, after, MOST_FOLLOWED, read)));
    // An account's own links include those that connect nothing.
    const { accounts } = await read("/v1/lookup?", { accounts: pages.flatMap((page) => page.links).map((link) => link.to) });
    for (const { account } of accounts.filter((it) => it.ring === ring)) {
      if (!members.has(account) && members.size < MOST_DRAWN) {
        members.add(account);
        waiting.push({ id: account });
      }
    }
    waiting.push(...asked.map(({ id }, place) => ({ id, after: pages[place].next })).filter((it) => it.after));
  }
  const { links, flagged_accounts, loading } = await read("/v1/links?", { accounts: [...members] });
  return { members: [...members], links, flagged_members: flagged_accounts, loading };
}

// The accounts that one is linked to, beginning with a `first` page of them.
function listLinks(account, first, read) {
  const [list, more, trouble] = [html("span", {}), html("button", { type: "button" }, "More links"), html("span", { class: "note" })];
  const add = ({ epoch, links, next }) => {
    list.append(...links.flatMap(({ to }) => [accountLink(to, epoch), " "]));
    [more.hidden, trouble.textContent] = [!next, ""];
    more.onclick = async () => {
      more.disabled = true;
      await linksOf(account, next, LISTED_LINKS, read).then(add, (error) => (trouble.textContent = error.message));
      more.disabled = false;
    };
  };
  add(first);
  return html("p", { id: "neighbours" }, "Its links, whether they connect or not: ", list, more, trouble);
}

function describePath(path, epoch) {
  if (path.length < 2) return html("p", { id: "path" }, path.length ? "This account is flagged." : "");
  const steps = path.flatMap((id) => [" → ", accountLink(id, epoch)]).slice(1);
  return html("p", { id: "path" }, "The path to the nearest flagged account: ", ...steps);
}
