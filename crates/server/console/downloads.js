// A ring's evidence and its members, as files that are named after the ring and the epoch.

function offerDownloads({ ring, epoch }, evidence) {
  const name = `ring-${ring.replace(/[^\p{L}\p{N}-]/gu, "_").slice(0, 60)}-epoch-${epoch}`;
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
