// A ring's evidence and its members, as files that are named after the ring and the epoch.

const LARGEST_EVIDENCE = 100000;

// A file's name cannot hold every id. One that is changed or cut gets a hash of the whole, so that rings keep apart.
function inFileName(id) {
  const plain = id.replace(/[^\p{L}\p{N}-]/gu, "_").slice(0, 60);
  const hash = [...id].reduce((sum, it) => Math.imul(sum ^ it.codePointAt(0), 16777619), 2166136261) >>> 0;
  return plain === id ? id : `${plain}.${hash.toString(16)}`;
}

function offerDownloads({ ring, epoch, size }, evidence) {
  if (size > LARGEST_EVIDENCE) {
    const command = html("code", {}, `tidewater export rings --epoch ${epoch} --out rings.csv`);
    return [html("span", { class: "note" }, `Evidence is given for up to ${grouped(LARGEST_EVIDENCE)} accounts. For the members, run `, command, ".")];
  }
  const name = `ring-${inFileName(ring)}-epoch-${epoch}`;
  return [
    ...download("Download evidence", `${name}.json`, async () => JSON.stringify(await evidence(), null, 1)),
    ...download("Download members", `${name}.csv`, async () => membersAsCsv(await evidence())),
  ];
}

function save(name, text) {
  const href = URL.createObjectURL(new Blob([text]));
  html("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}

function download(label, name, make) {
  const [button, remark] = [html("button", { type: "button" }, label), html("span", { class: "note" })];
  button.onclick = async () => {
    [button.disabled, remark.textContent] = [true, "Downloading…"];
    try {
      save(name, await make());
      remark.textContent = "";
    } catch (error) {
      remark.textContent = error.message;
    }
    button.disabled = false;
  };
  return [button, remark];
}

// A spreadsheet runs a cell that begins like a formula, and respells one that looks like a number, a date or a
// truth value, unless an apostrophe comes first. An id's own apostrophe gets one too, so that no two ids look alike.
function needsApostrophe(id) {
  const isExactNumber = /^(0|[1-9]\d{0,14})$/.test(id);
  return !isExactNumber && /^[\s'=+@-]|^(true|false|[\d\s.,:/%()\p{Sc}-]+(e[+-]?\d+|t[\d:.]+|[ap]m)?)$/iu.test(id);
}

function membersAsCsv({ members, flagged_members }) {
  const flagged = new Set(flagged_members);
  const cell = (id) => `"${needsApostrophe(id) ? "'" : ""}${id.replaceAll('"', '""')}"`;
  return `\ufeffaccount,flagged\r\n${members.map((id) => `${cell(id)},${flagged.has(id)}\r\n`).join("")}`;
}
