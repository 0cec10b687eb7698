//! A job's named collections, as a client reads them from a cluster.

mod watched;

use std::io::Read;

use tidewater::client::{Batch, Client, Format, Update};
use tidewater::local::Plan;
use tidewater::{Collection, Job};
use watched::Watched;

tidewater::row! { struct Sale { shop: String, cents: i64, delta: i8 } }

fn job() -> Job {
    let job = Job::new("shops", |scope| {
        let sales = Collection::input(scope, "sales", |it: Sale| ((it.shop, it.cents), it.delta));
        sales.output("sales");
        sales.sum().map(|(shop, total)| (total, shop)).output("by total");
    });
    job.input::<Sale>("sales")
        .collection::<(i64, String), _>("by total", ["total", "shop"])
        .collection::<(String, i64), _>("sales", ["shop", "cents"])
}

async fn finish_epoch(client: &Client, epoch: u64, rows: &str) {
    let batch = Batch::csv(format!("shop,cents,delta\n{rows}"));
    client.producer("sales", "till").send(epoch, Some(epoch), &batch).await.unwrap();
    client.close(epoch).await.unwrap();
    client.announcements(Some(epoch)).next().await.unwrap();
}

/// The header, and then the rows in order.
fn lines(csv: impl AsRef<[u8]>) -> Vec<String> {
    let mut lines = Vec::from_iter(str::from_utf8(csv.as_ref()).unwrap().lines().map(String::from));
    lines[1..].sort();
    lines
}

fn with_cluster(test: impl AsyncFnOnce(&mut Watched, Client)) {
    let mut cluster = Watched::in_process(&job(), &Plan { workers: Some(3), ..Plan::nodes(3) });
    let client = Client::new(cluster.addresses()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(test(&mut cluster, client));
}

#[test]
fn each_output_has_a_feed_a_snapshot_and_look_ups_that_outlive_a_node() {
    with_cluster(async |cluster, client| {
        finish_epoch(&client, 0, "\"A, B & C\",5,2\n\"A, B & C\",7,1\nkiosk,3,1\n").await;
        let mut follower = client.follow("sales", None);
        let Update::Snapshot(mut snapshot) = follower.next().await.unwrap() else { panic!() };
        let mut copy = Vec::new();
        snapshot.output.read_to_end(&mut copy).unwrap();
        let at_first = ["shop,cents", "\"A, B & C\",5", "\"A, B & C\",7", "kiosk,3"];
        assert_eq!(lines(copy), at_first);

        cluster.kill(1);
        finish_epoch(&client, 1, "\"A, B & C\",5,-1\n\"A, B & C\",7,-1\n").await;
        let Update::Changes(_, feed) = follower.next().await.unwrap() else { panic!() };
        assert_eq!(lines(feed), ["shop,cents,delta", "\"A, B & C\",7,-1"]);
        for path in ["/v1/epochs/1/changes", "/v1/outputs/by%20total/changes/1"] {
            let feed = lines(client.get(path).await.unwrap());
            assert_eq!(feed, ["total,shop,delta", "17,\"A, B & C\",-1", "5,\"A, B & C\",1"]);
        }
        let rows = async |output, key, epoch| lines(client.rows(output, key, epoch).await.unwrap());
        assert_eq!(rows("sales", "A, B & C", Some(0)).await, at_first[..3]);
        assert_eq!(rows("sales", "A, B & C", None).await, at_first[..2]);
        assert_eq!(rows("sales", "", None).await, at_first[..1]);
        assert_eq!(rows("by total", "3", None).await, ["total,shop", "3,kiosk"]);
        assert_eq!(lines(client.get("/v1/outputs/sales?epoch=0").await.unwrap()), at_first);

        for (path, why) in [
            ("by%20total?key=three", "`key` must be a value of the column `total`"),
            ("costs/changes/0", "no output `costs`; it has `by total`, `sales`"),
            ("sales?key=kiosk&epoch=2", "epoch 2"),
        ] {
            let refusal = client.get(&format!("/v1/outputs/{path}")).await.unwrap_err().to_string();
            assert!(refusal.contains(why), "{refusal}");
        }
    });
}

#[test]
fn an_output_of_many_pages_is_exported_whole_in_either_format() {
    with_cluster(async |_, client| {
        let sales = || (0..100_000).map(|number| format!("{},{number}", number % 5000));
        finish_epoch(&client, 0, &String::from_iter(sales().map(|it| it + ",1\n"))).await;
        let export = async |format| {
            client.export("sales", None, format, || Ok(Vec::new())).await.unwrap().output
        };
        let all = String::from_iter(sales().map(|it| it + "\n"));
        assert!(lines(export(Format::Csv).await) == lines(format!("shop,cents\n{all}")));
        let arrow = export(Format::Arrow).await;
        let tables = arrow_ipc::reader::StreamReader::try_new(&arrow[..], None).unwrap();
        let sizes = Vec::from_iter(tables.map(|table| table.unwrap().num_rows()));
        assert!(sizes.len() > 3 && sizes.iter().sum::<usize>() == 100_000, "{sizes:?}");
    });
}
