// How an account's id is shown, linked to and asked about. Ids stay strings.

// An id that could pass for another is quoted, with its invisible characters escaped.
function spell(id) {
  const invisible = /(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu;
  const escape = (text) => text.split("").map((unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`).join("");
  return /^[ "]| $|  /.test(id) || id.match(invisible) ? JSON.stringify(id).replace(invisible, escape) : id;
}

const showId = (id) => html("span", { class: "id" }, spell(id));

const addressOf = (account, epoch) => `#${new URLSearchParams({ account, ...(epoch != null && { epoch }) })}`;

// A link that shows an account's ring. Its address can be shared.
const accountLink = (account, epoch, text = spell(account)) => html("a", { class: "id", href: addressOf(account, epoch) }, text);

const accountLinks = (accounts, epoch) => accounts.flatMap((id) => [accountLink(id, epoch), " "]);

// A route about one account, up to where more parameters may follow. Browsers drop `.` and `..` from paths.
const about = (collection, id, rest = "") =>
  /^\.\.?$/.test(id) ? `/v1/${collection}/-${rest}?id=${id}&` : `/v1/${collection}/${encodeURIComponent(id)}${rest}?`;
