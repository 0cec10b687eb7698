// Keeps the page to one history. A cluster that is restored from a copy of its disks keeps its id,
// so the last chain that the page saw is handed back to the node before anything newer is shown.

let seen = null;

class HistoryChanged extends Error {}

async function checkHistory(status, head) {
  const { cluster, announced_epoch: epoch, announced_chain: chain } = status;
  if (seen && cluster !== seen.cluster) throw new HistoryChanged(`Cluster ${cluster} has replaced cluster ${seen.cluster}.`);
  if (seen?.chain && chain !== seen.chain) {
    // The node would not reply until it had announced that epoch.
    if ((epoch ?? -1) < seen.epoch) throw new Error(`it has gone back to before epoch ${seen.epoch}, which was final`);
    const reply = await head(`/v1/announcements?from=${seen.epoch + 1}&after=${seen.chain}`);
    if (reply.status === 409) {
      throw new HistoryChanged(`Epoch ${seen.epoch} is not in the cluster's present history. It may have been restored from a copy, or its job changed without a checkpoint.`);
    }
    if (!reply.ok && reply.status !== 410) throw new Error(`it cannot confirm epoch ${seen.epoch}`);
  }
  seen = { cluster, epoch, chain };
  return status;
}

// The latest membership that this tab has heard of, as headers to hand back. A node that is restored
// from before a change of nodes then refuses to pass for the cluster, even if the page is reloaded.
const heardOfNodes = () => JSON.parse(sessionStorage.getItem("membership")) ?? {};

function hearOfNodes(headers) {
  const [cluster, version] = [headers.get("tidewater-cluster"), Number(headers.get("tidewater-membership"))];
  const heard = heardOfNodes();
  if (cluster && (cluster !== heard["tidewater-cluster"] || version > heard["tidewater-membership"])) {
    sessionStorage.setItem("membership", JSON.stringify({ "tidewater-cluster": cluster, "tidewater-membership": version }));
  }
}
