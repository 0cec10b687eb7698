// What an account's or a link's name alone would hide: a flag, a reason to connect nothing, what holds a link.

// So many accounts can be asked about their flags at once.
const FLAGS_AT_A_TIME = 140;
const MUTED = { ignored: "ignored", over_limit: "over its limit" };

// Those of `ids` that are flagged, as of the epoch that `read` reads.
async function flaggedAmong(ids, read) {
  const flagged = new Set();
  for (let first = 0; first < ids.length; first += FLAGS_AT_A_TIME) {
    const page = await read("/v1/links?", { accounts: ids.slice(first, first + FLAGS_AT_A_TIME) });
    page.flagged_accounts.forEach((id) => flagged.add(id));
  }
  return flagged;
}

// Each account's `id`, whether it `isFlagged`, and why it is `muted`, if it is.
async function standingsOf(ids, read) {
  if (!ids.length) return [];
  const [flagged, { accounts }] = await Promise.all([flaggedAmong(ids, read), read("/v1/lookup?", { accounts: ids })]);
  return ids.map((id, place) => ({ id, isFlagged: flagged.has(id), muted: MUTED[accounts[place].muted] }));
}

const describeHold = ({ sum, keys, until }) =>
  [sum > 0 && `a sum of ${grouped(sum)}`, keys && counted(keys, "key"), until && `a sighting until ${showTime(until)}`].filter(Boolean).join(" and ");

// A link to an account, with its standing, and with what holds the `link` to it unless that is one plain row.
function markedLink({ id, isFlagged, muted }, epoch, link) {
  const isPlain = !link || (link.sum === 1 && !link.keys && !link.until);
  const words = [isFlagged && "flagged", muted, !isPlain && describeHold(link)].filter(Boolean).join(", ");
  const marks = { class: isFlagged ? "id flagged" : "id", ...(words && { "data-marks": words }) };
  return fill(accountLink(id, epoch), marks, []);
}
