// Requests to this node, with the tab's token.

// A reply may take any time, as long as it keeps arriving.
const LONGEST_SILENCE_MS = 10000;

class Refusal extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

async function ask(method, path, body) {
  const token = sessionStorage.getItem("token");
  if (/[^ -~]/.test(token)) throw new Refusal(401, "it has characters that no token has, such as curly quotes");
  const headers = { ...heardOfNodes(), ...(token && { authorization: `Bearer ${token}` }) };
  const silence = new AbortController();
  const inTime = (step) => {
    const timer = setTimeout(() => silence.abort(), LONGEST_SILENCE_MS);
    return step.finally(() => clearTimeout(timer));
  };
  let text = "";
  try {
    const response = await inTime(fetch(path, { method, headers, body, cache: "no-store", signal: silence.signal }));
    hearOfNodes(response.headers);
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let part; reader && !(part = await inTime(reader.read())).done; ) text += part.value;
    return { ok: response.ok, status: response.status, text };
  } catch {
    throw new Error(text ? "the reply broke off; try again" : "the node does not answer; try the console of another");
  }
}

// With a `question`, it is a POST that only reads.
async function getText(path, question) {
  const { ok, status, text } = await ask(question ? "POST" : "GET", path, JSON.stringify(question));
  if (!ok) throw new Refusal(status, text.startsWith("{") ? JSON.parse(text).detail : `the reply has the status ${status}`);
  return text;
}

const get = async (path, question) => JSON.parse(await getText(path, question));
