// Why a ring has an alert: which flags are new, and where the links are that have joined it up.

// The flags of so many accounts are compared with the epoch before, for each page of alerts.
const MOST_COMPARED = 8 * FLAGS_AT_A_TIME;
// The links that joined so many rings or accounts are looked for.
const MOST_TRACED = 3;
const MOST_REMEMBERED = 5000;

// The latest alerts that have been read, by their epochs and rings.
const knownAlerts = new Map();
const alertKey = (epoch, ring) => `${epoch} ${ring}`;

// Gives each alert of a page its `newFlags`, as far as the epoch before can be read.
async function withNewFlags(page, get) {
  let room = MOST_COMPARED;
  const compared = page.rings.filter((it) => it.was.length && it.flagged_members.length <= room && (room -= it.flagged_members.length) >= 0);
  const read = (path, body) => get(`${path}epoch=${page.epoch - 1}`, body);
  const before = await flaggedAmong(compared.flatMap((it) => it.flagged_members), read).catch(() => null);
  for (const alert of before ? compared : []) alert.newFlags = alert.flagged_members.filter((id) => !before.has(id));
  for (const alert of page.rings) knownAlerts.set(alertKey(page.epoch, alert.ring), alert);
  [...knownAlerts.keys()].slice(0, -MOST_REMEMBERED).forEach((key) => knownAlerts.delete(key));
  return page;
}

// The accounts that a picture of part of a ring needs, to show why that has an alert in this epoch.
async function findCauses({ ring, epoch }, get) {
  const alert = knownAlerts.get(alertKey(epoch, ring));
  if (!alert) return [];
  const flags = (alert.was.length ? (alert.newFlags ?? []) : alert.flagged_members).slice(0, NAMED_AS_NEW);
  const [first, ...others] = alert.was.length ? [...alert.was, ...alert.joined.slice(-1)] : [];
  const ends = others.slice(0, MOST_TRACED).map((other) => findJoiningLink(first, other, epoch, get).catch(() => []));
  return [...flags, ...(await Promise.all(ends)).flat()];
}

// The two ends of a link, on a path between two accounts, that were in different rings in the epoch before.
async function findJoiningLink(from, to, epoch, get) {
  const { path } = await get(`/v1/paths?${new URLSearchParams({ from, to, epoch })}`);
  const { accounts } = await get(`/v1/lookup?epoch=${epoch - 1}`, { accounts: path });
  const place = accounts.findIndex((it) => it.ring !== accounts[0].ring);
  return place > 0 ? path.slice(place - 1, place + 1) : [];
}
