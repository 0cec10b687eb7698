// An account's ring: what is read of it, and what is said about it.

const MOST_DRAWN = 120;
// Of one account's links at a turn, so that a hub does not crowd the others out of the picture.
const MOST_FOLLOWED = 12;
// The search for accounts to draw ends after so many turns, since an account may have any number of cut links.
const MOST_TURNS = 2 * MOST_DRAWN;
const LISTED = 100;
const NAMED_AS_NEW = 10;

const describeSize = ({ size, flagged, kinds }) =>
  counted(size, "account") +
  (kinds ? ` (${Object.entries(kinds).map(([kind, count]) => `${grouped(count)} ${kind}`).join(", ")})` : "") +
  (flagged ? `, ${grouped(flagged)} flagged` : "");

const describeLoad = ({ loading }) => (loading ? " A load was unfinished then, so the ring may hold only part of it." : "");

async function findRing(account, epoch, get) {
  if (epoch && !/^\d+$/.test(epoch)) throw new Error(`The epoch in this address must be a whole number, not “${epoch}”.`);
  if (epoch && !Number.isSafeInteger(Number(epoch))) throw new Error(`Epoch ${epoch} has not been announced.`);
  return get(about("accounts", account) + (epoch ? `epoch=${epoch}` : ""));
}

async function describeRing(account, ring, get) {
  const { epoch, size, flagged } = ring;
  const read = (path, body) => get(`${path}epoch=${epoch}`, body);
  // A number may have been typed with leading zeros.
  const sought = ring.ids ? account : String(BigInt(account));
  const start = [`As of epoch ${epoch}, account `, showId(sought)];
  const own = await linksOf(sought, null, LISTED, read);
  const linked = async (after) => {
    const page = after ? await linksOf(sought, after, LISTED, read) : own;
    return { ...page, ids: page.links.map((link) => link.to) };
  };
  const neighbours = own.links.length ? await listAccounts("neighbours", "Its links, whether they connect or not: ", "More links", linked, read) : "";
  const evidence = () => read(about("rings", sought, "/evidence"));
  const actions = (...downloads) => [html("p", { class: "actions" }, ...downloads), chooseEpoch(account, ring)];
  if (size === 1) {
    const reason = ring.muted && `it is ${MUTED[ring.muted]}`;
    const others = own.links.length && "each account that it is linked to is ignored or over its limit";
    const why = reason || others ? ` that connect: ${reason || others}` : "";
    const past = flagged || why ? "" : await describePast(sought, epoch, get);
    const mark = flagged ? " It is flagged." : why ? "" : past || " Nor is it flagged or ignored, so check its spelling.";
    const alone = await read("/v1/links?", { accounts: [sought] });
    const sentence = html("p", {}, ...start, ` has no links${why}.${mark}${describeLoad(alone)}`);
    return [sentence, neighbours, ...actions(...(flagged ? offerDownloads(ring, evidence) : []))];
  }

  const toFlagged = `/v1/paths?from=${encodeURIComponent(sought)}&to_flagged=true&`;
  const nearest = flagged ? await read(toFlagged).catch((error) => error) : {};
  const path = nearest.path ?? [];
  const graph = await (size <= MOST_DRAWN ? evidence() : explore([sought, ...(await findCauses(ring, get))], ring.ring, path, read));
  const news = await findNews(graph, epoch, get);
  const some = graph.members.length < size
    ? ` Here are ${graph.members.length} near it, with every link among them. Click one, or one of its links below, to go on from there.`
    : "";
  return [
    html("p", {}, ...start, " is in ring ", showId(ring.ring), `, of ${describeSize(ring)}.${describeLoad(graph)}${some}`),
    drawGraph(graph, sought, path, epoch, news.links),
    describeNews(news, epoch, Boolean(some)),
    nearest instanceof Error ? note(nearest) : describePath(path, epoch),
    neighbours,
    size > MOST_LABELLED ? await listMembers(sought, graph, ring, read) : "",
    ...actions(...offerDownloads(ring, evidence)),
  ];
}

// What an account that is now alone was in the epoch before, if it was anything.
async function describePast(account, epoch, get) {
  const before = epoch && (await get(`${about("accounts", account)}epoch=${epoch - 1}`).catch(() => null));
  if (before?.size > 1) return ` In the epoch before, it was in ring ${spell(before.ring)}, of ${describeSize(before)}.`;
  return before?.flagged ? " Its flag was cleared in this epoch." : "";
}

// When the epoch closed, and the ways to other epochs.
function chooseEpoch(account, { epoch, closed_at }) {
  const box = html("input", { type: "number", min: 0, value: epoch, "aria-label": "Epoch", required: "" });
  const links = [[epoch - 1, "Earlier"], [epoch + 1, "Later"], [null, "Show the latest epoch"], [epoch, "The address of this view"]];
  const form = html(
    "form",
    { id: "epochs" },
    "Epoch", box, html("button", {}, "Go"), html("span", { class: "note" }, closed_at ? `closed at ${showTime(closed_at)}` : ""),
    ...links.filter(([to]) => to !== -1).map(([to, words]) => accountLink(account, to, words)),
  );
  form.onclick = (event) => {
    if (event.target.hash !== addressOf(account, epoch + 1) || epoch < seen?.epoch) return;
    event.preventDefault();
    form.querySelector(".note").textContent = `Epoch ${epoch} is the latest.`;
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = addressOf(account, box.valueAsNumber);
  };
  return form;
}

// Which of the drawn links and flags the epoch before lacked. If that cannot be read, it gives the `error`.
async function findNews({ members, links, flagged_members }, epoch, get) {
  if (epoch === 0) return { links: [], flags: [] };
  const pair = ({ from, to }) => JSON.stringify([from, to].sort());
  try {
    const before = await get(`/v1/links?epoch=${epoch - 1}`, { accounts: members });
    const old = new Set(before.links.map(pair));
    return { links: links.filter((it) => !old.has(pair(it))), flags: flagged_members.filter((id) => !before.flagged_accounts.includes(id)) };
  } catch (error) {
    return { links: [], flags: [], error };
  }
}

function describeNews({ links, flags, error }, epoch, isPart) {
  if (error) return html("p", { class: "note" }, `What is new in this epoch is not shown: ${error.message}`);
  const among = isPart ? " among these accounts" : "";
  const list = (label, items, show) => {
    const more = items.length > NAMED_AS_NEW ? `and ${grouped(items.length - NAMED_AS_NEW)} more` : "";
    return items.length ? html("div", {}, `${label} in this epoch${among}: `, ...items.slice(0, NAMED_AS_NEW).flatMap(show), more) : "";
  };
  const ends = ({ from, to }) => [accountLink(from, epoch), "—", accountLink(to, epoch), " "];
  return html("div", { id: "news", class: "ids" }, list("Newly connected (dashed)", links, ends), list("Newly flagged", flags, (id) => accountLinks([id], epoch)));
}

// A ring that is drawn only in part has its members read when they are asked for, since that may take a while.
function listMembers(account, graph, { epoch, size }, read) {
  const page = async (after) => {
    if (!after) return graph.members.length === size ? { epoch, ids: graph.members } : { epoch, ids: [], next: "first" };
    const found = await read(`${about("rings", account, "/members")}limit=${LISTED}&${after === "first" ? "" : `after=${after}&`}`);
    return { ...found, ids: found.members };
  };
  return listAccounts("members", "Its ring's members: ", "List more", page, read);
}

const linksOf = (id, after, limit, read) => read(`${about("accounts", id, "/links")}limit=${limit}&${after ? `after=${after}&` : ""}`);

// The start of `path`, and the accounts nearest to it and to the `starts` in their ring, in the form of evidence.
async function explore(starts, ring, path, read) {
  const members = new Set([...new Set([...starts, ...path])].slice(0, MOST_DRAWN));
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

// Accounts in pages, with a button for the next. `page` gives the `ids` after a `next`, or with none the first,
// and perhaps the `links` to them.
async function listAccounts(id, caption, label, page, read) {
  const [list, more, trouble] = [html("span", {}), html("button", { type: "button" }, label), html("span", { class: "note" })];
  const warning = html("strong", { class: "trouble" });
  const add = async ({ epoch, ids, next, links }) => {
    const standings = await standingsOf(ids, read);
    list.append(...standings.flatMap((it, place) => [markedLink(it, epoch, links?.[place]), " "]));
    const hidden = standings.filter((it) => it.isFlagged && it.muted);
    warning.append(...hidden.map((it) => `It is linked to ${spell(it.id)}, which is flagged, but is ${it.muted} and so in no ring. `));
    [more.hidden, trouble.textContent] = [!next, ""];
    more.onclick = async () => {
      more.disabled = true;
      await page(next).then(add).catch((error) => (trouble.textContent = error.message));
      more.disabled = false;
    };
  };
  await add(await page());
  return html("p", { id, class: "ids" }, warning, caption, list, more, trouble);
}

function describePath(path, epoch) {
  if (path.length < 2) return html("p", { id: "path" }, path.length ? "This account is flagged." : "");
  const steps = path.flatMap((id) => [" → ", accountLink(id, epoch)]).slice(1);
  return html("p", { id: "path" }, "The path to the nearest flagged account: ", ...steps);
}
