// The form for a token. It takes the place of the panels for as long as any reading is refused.

function askForTokenIf(errors) {
  const [refusal, token] = [errors.find((it) => [401, 403].includes(it?.status)), sessionStorage.getItem("token")];
  // A node that is silent has not accepted the token.
  if (!refusal && errors.every(Boolean)) return;
  byId("sign-in").hidden = !refusal;
  document.querySelector("main").hidden = Boolean(refusal);
  byId("refusal").textContent = refusal && token ? `That token was refused: ${refusal.message}` : "";
}

function signInWith(token) {
  sessionStorage.setItem("token", token);
  location.reload();
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  signInWith(byId("token").value.trim());
};

byId("sign-out").hidden = !sessionStorage.getItem("token");
byId("sign-out").onclick = () => signInWith("");

// A plain link would not carry the token.
byId("metrics").onclick = async (event) => {
  if (!sessionStorage.getItem("token")) return;
  event.preventDefault();
  save("metrics.txt", await getText("/metrics").catch((error) => error.message));
};
