//! The client against scripted nodes that fail in each way a real one can.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::Router;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::{any, get};
use serde_json::json;
use tidewater_client::{Batch, Client, Error, Options, Position, SendError};
use tokio::net::TcpListener;
use tokio::sync::Notify;

async fn serve(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async { axum::serve(listener, router).await });
    address
}

async fn replying(status: u16, cluster: &'static str, body: serde_json::Value) -> String {
    let status = StatusCode::from_u16(status).unwrap();
    let reply = (status, [("tidewater-cluster", cluster)], body.to_string());
    serve(Router::new().fallback(async move || reply)).await
}

async fn acknowledging() -> String {
    replying(200, "a", json!({"epoch": 4})).await
}

async fn failing(status: u16, code: &str, outcome: &str) -> String {
    replying(status, "a", json!({"code": code, "outcome": outcome})).await
}

async fn paused() -> String {
    serve(Router::new().fallback(std::future::pending::<()>)).await
}

/// A node that says these very bytes to any request, and hangs up.
fn saying(reply: String) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
            socket.write_all(reply.as_bytes()).ok();
        }
    });
    address
}

/// Nothing listens on this privileged port.
fn dead() -> String {
    "127.0.0.1:1".into()
}

async fn send(client: &Client) -> Result<u64, SendError> {
    client.producer("links", "test").send(0, Some(4), &Batch::csv("from,to,delta\n")).await
}

async fn send_to<const N: usize>(nodes: [String; N]) -> Result<u64, SendError> {
    send(&Client::new(nodes).unwrap()).await
}

#[tokio::test]
async fn a_batch_gets_past_dead_paused_and_failing_nodes() {
    let unavailable = failing(503, "unavailable", "unknown").await;
    let nodes = [dead(), paused().await, unavailable, acknowledging().await];
    assert_eq!(send_to(nodes).await.unwrap(), 4);
}

#[tokio::test]
async fn a_refusal_is_final_only_if_no_other_attempt_is_in_doubt() {
    let refusing = failing(403, "forbidden", "refused").await;
    assert!(matches!(send_to([dead(), refusing.clone()]).await, Err(SendError::Refused(_))));
    assert!(matches!(
        send_to([paused().await, refusing.clone()]).await,
        Err(SendError::Unknown(_))
    ));
    let unsure = failing(503, "unavailable", "unknown").await;
    assert!(matches!(send_to([unsure, refusing]).await, Err(SendError::Unknown(_))));
}

#[tokio::test]
async fn a_node_that_is_reading_back_is_asked_again_though_it_was_passed_over() {
    // It refuses only once the call has gone on to the next node, and the second time at once.
    let (passed_over, count) = (Arc::new(Notify::new()), Arc::new(AtomicUsize::new(0)));
    let wait = Arc::clone(&passed_over);
    let refuse = async move || {
        if count.fetch_add(1, SeqCst) == 0 {
            wait.notified().await;
        }
        (StatusCode::CONFLICT, json!({"code": "reading-back"}).to_string())
    };
    let hold = async move || {
        passed_over.notify_one();
        std::future::pending::<()>().await
    };
    let deaf = Router::new().route("/servingz", get(std::future::pending::<()>));
    let sound = Router::new().route("/servingz", get(async || ()));
    let nodes = [serve(deaf.fallback(refuse)).await, serve(sound.fallback(hold)).await];
    let client = Client::new(nodes).unwrap();
    for _ in 0..2 {
        let reply = tokio::time::timeout(Duration::from_secs(8), client.get("/")).await;
        assert_eq!(reply.unwrap().unwrap_err().code(), Some("reading-back"));
    }
}

#[tokio::test]
async fn an_epoch_that_closed_without_the_batch_settles_every_attempt() {
    let nodes = [paused().await, failing(409, "epoch-closed", "refused").await];
    assert!(matches!(send_to(nodes).await, Err(SendError::Refused(_))));
}

/// A client of one node, which gives each batch the next of these replies.
async fn scripted(replies: &'static [(u16, &str, &str)]) -> Client {
    let puts = Arc::new(AtomicUsize::new(0));
    let reply = async move || {
        let (status, code, outcome) = replies[puts.fetch_add(1, SeqCst)];
        let body = json!({"code": code, "outcome": outcome, "epoch": 4}).to_string();
        (StatusCode::from_u16(status).unwrap(), body)
    };
    let node = serve(Router::new().route("/servingz", get(async || ())).fallback(reply)).await;
    Client::new([node]).unwrap()
}

const FORGOTTEN: (u16, &str, &str) = (410, "gone", "unknown");
const FORBIDDEN: (u16, &str, &str) = (403, "forbidden", "refused");
const CLOSED: (u16, &str, &str) = (409, "epoch-closed", "refused");

#[tokio::test]
async fn a_batch_stays_unknown_over_later_calls_until_the_cluster_settles_it() {
    let client = scripted(&[FORGOTTEN, FORBIDDEN, FORBIDDEN, CLOSED, FORBIDDEN]).await;
    for _ in 0..3 {
        assert!(matches!(send(&client.shifted(1)).await, Err(SendError::Unknown(_))));
    }
    for _ in 0..2 {
        assert!(matches!(send(&client).await, Err(SendError::Refused(_))));
    }
}

#[tokio::test]
async fn a_closed_epoch_does_not_settle_a_call_that_could_join_a_later_one() {
    let client = scripted(&[FORGOTTEN, CLOSED]).await;
    client.producer("links", "test").send(0, None, &Batch::csv("")).await.unwrap_err();
    assert!(matches!(send(&client).await, Err(SendError::Unknown(_))));
}

#[tokio::test]
async fn a_call_that_was_dropped_leaves_its_batch_unknown() {
    let client = patient([paused().await, failing(403, "forbidden", "refused").await]);
    tokio::time::timeout(Duration::from_millis(100), send(&client)).await.unwrap_err();
    assert!(matches!(send(&client.shifted(1)).await, Err(SendError::Unknown(_))));
}

/// A client that leaves a node only if it fails.
fn patient(nodes: [String; 2]) -> Client {
    let options = Options { quiet: Duration::from_secs(60), ..Options::default() };
    Client::with_options(nodes, options).unwrap()
}

#[tokio::test]
async fn a_refusal_that_is_cut_off_is_asked_for_again() {
    for length in ["content-length: 99\r\n", ""] {
        let cut = saying(format!("HTTP/1.1 409 Conflict\r\n{length}\r\n{{\"code\":\"hist"));
        let client = patient([cut, failing(409, "history-changed", "refused").await]);
        assert_eq!(client.get("/").await.unwrap_err().code(), Some("history-changed"));
    }
}

#[tokio::test]
async fn a_feed_that_does_not_show_its_end_is_not_taken_for_whole() {
    let cut = saying("HTTP/1.0 200 OK\r\n\r\nkind,subject,ring\n".into());
    let whole = serve(Router::new().fallback(async || "kind,subject,ring\nmove,2,1\n")).await;
    assert_eq!(patient([cut, whole]).changes(0).await.unwrap(), "kind,subject,ring\nmove,2,1\n");
}

#[tokio::test]
async fn silence_is_unknown() {
    let client =
        Client::new([paused().await]).unwrap().with_stall_timeout(Duration::from_millis(500));
    assert!(matches!(send(&client).await, Err(SendError::Unknown(Error::Unavailable { .. }))));
}

#[tokio::test]
async fn a_busy_node_is_waited_for_and_not_sent_the_batch_twice() {
    let puts = Arc::new(AtomicUsize::new(0));
    let counted = puts.clone();
    let slowly = async move || {
        counted.fetch_add(1, SeqCst);
        tokio::time::sleep(Duration::from_secs(2)).await;
        r#"{"epoch": 4}"#
    };
    let busy = Router::new().route("/servingz", get(async || ())).fallback(any(slowly));
    let options = Options { quiet: Duration::from_secs(1), ..Options::default() };
    let nodes = [serve(busy.clone()).await, serve(busy).await];
    send(&Client::with_options(nodes, options).unwrap()).await.unwrap();
    assert_eq!(puts.load(SeqCst), 1);
}

#[tokio::test]
async fn a_batch_that_is_far_later_than_usual_goes_to_a_second_node() {
    let puts = Arc::new(AtomicUsize::new(0));
    let stalling = async move || {
        if puts.fetch_add(1, SeqCst) >= 40 {
            std::future::pending::<()>().await;
        }
        r#"{"epoch": 3}"#
    };
    let stalling = Router::new().route("/servingz", get(async || ())).fallback(any(stalling));
    let nodes = [serve(stalling).await, acknowledging().await];
    let options = Options { quiet: Duration::from_secs(60), ..Options::default() };
    // Less than a node that answers its probes may keep a batch.
    let client =
        Client::with_options(nodes, options).unwrap().with_stall_timeout(Duration::from_secs(8));
    for _ in 0..40 {
        send(&client).await.unwrap();
    }
    assert_eq!(send(&client).await.unwrap(), 4);
}

#[tokio::test]
async fn a_batch_on_a_dead_connection_is_sent_again_though_its_node_is_busy_for_others() {
    let puts = Arc::new(AtomicUsize::new(0));
    let losing_the_first = async move || {
        if puts.fetch_add(1, SeqCst) == 0 {
            std::future::pending::<()>().await;
        }
        r#"{"epoch": 4}"#
    };
    let busy = get(async || [("tidewater-busy", "true")]);
    let node = serve(Router::new().route("/servingz", busy).fallback(any(losing_the_first))).await;
    let client = Client::new([node]).unwrap().with_stall_timeout(Duration::from_secs(20));
    let sent = tokio::time::timeout(Duration::from_secs(90), send(&client)).await;
    assert_eq!(sent.expect("it is still waiting").unwrap(), 4);
}

#[tokio::test]
async fn a_producer_leaves_a_node_that_calls_itself_slow_but_does_not_roam_if_all_do() {
    let slow = async |epoch: u64| {
        let reply = ([("tidewater-slow", "true")], json!({"epoch": epoch}).to_string());
        serve(Router::new().fallback(async move || reply)).await
    };
    let moves = async |nodes: [String; 2]| {
        let patient = Options { quiet: Duration::from_secs(10), ..Options::default() };
        let producer = Client::with_options(nodes, patient).unwrap().producer("links", "test");
        let mut epochs = Vec::new();
        for sequence in 0..12 {
            epochs
                .push(producer.send(sequence, None, &Batch::csv("from,to,delta\n")).await.unwrap());
        }
        epochs.dedup();
        epochs
    };
    assert_eq!(moves([slow(1).await, acknowledging().await]).await, [1, 4]);
    assert!(moves([slow(1).await, slow(2).await]).await.len() < 8);
}

#[tokio::test]
async fn a_close_does_not_wait_for_a_busy_node() {
    let busy =
        Router::new().route("/servingz", get(async || ())).fallback(std::future::pending::<()>);
    let client = Client::new([serve(busy).await, acknowledging().await]).unwrap();
    client.with_stall_timeout(Duration::from_secs(8)).close(4).await.unwrap();
}

#[tokio::test]
async fn a_node_that_answers_late_is_preferred_to_those_that_never_did() {
    let slowly = async || tokio::time::sleep(Duration::from_millis(250)).await;
    let mut nodes = vec![serve(Router::new().fallback(any(slowly))).await];
    for _ in 0..60 {
        nodes.push(paused().await);
    }
    // Far too little to come round to the first node again.
    let client = Client::new(nodes).unwrap().with_stall_timeout(Duration::from_secs(8));
    for epoch in 0..3 {
        client.close(epoch).await.unwrap();
    }
}

#[tokio::test]
async fn a_run_of_silent_nodes_is_not_sent_the_batch_one_by_one() {
    let puts = Arc::new(AtomicUsize::new(0));
    let counted = puts.clone();
    let swallow = async move || {
        counted.fetch_add(1, SeqCst);
        std::future::pending::<()>().await;
    };
    let silent = Router::new().route("/servingz", get(std::future::pending::<()>));
    let silent = silent.fallback(any(swallow));
    let mut nodes = Vec::new();
    for _ in 0..8 {
        nodes.push(serve(silent.clone()).await);
    }
    // The client takes them three apart, so this one comes last.
    nodes[5] = acknowledging().await;
    let options = Options { quiet: Duration::from_millis(500), ..Options::default() };
    send(&Client::with_options(nodes, options).unwrap()).await.unwrap();
    assert_eq!(puts.load(SeqCst), 2);
}

#[tokio::test]
async fn another_cluster_is_refused() {
    let nodes = [acknowledging().await, replying(200, "b", json!({"epoch": 4})).await];
    let options = Options { quiet: Duration::from_secs(10), ..Options::default() };
    let client = Client::with_options(nodes, options).unwrap();
    send(&client).await.unwrap();
    let outcome = send(&client.shifted(1)).await;
    assert!(matches!(outcome, Err(SendError::Unknown(Error::ClusterChanged { .. }))));
}

/// A node that sends three announcements, the first `skip` epochs too late, and then half of one.
async fn announcing(skip: u64) -> String {
    let events = async move |Query(query): Query<HashMap<String, String>>| {
        let event = |epoch| {
            let data = json!({"cluster": "a", "epoch": epoch, "digest": "0", "batches": 0,
                              "changes": 0, "iterations": 0, "chain": format!("c{epoch}")});
            format!(":\n\nid: {epoch}\ndata: {data}\n\n")
        };
        let from: u64 = query["from"].parse().unwrap();
        if query.get("after").is_some_and(|chain| *chain != format!("c{}", from - 1)) {
            return Err((StatusCode::CONFLICT, json!({"code": "history-changed"}).to_string()));
        }
        Ok((from + skip..).take(3).map(event).collect::<String>() + "data: {\"clus")
    };
    serve(Router::new().route("/v1/announcements", get(events))).await
}

#[tokio::test]
async fn announcements_resume_without_gaps_or_repeats() {
    let nodes =
        [announcing(0).await, paused().await, announcing(1).await, dead(), announcing(0).await];
    let mut announcements = Client::new(nodes).unwrap().announcements(Some(5));
    for epoch in 5..25 {
        assert_eq!(announcements.next().await.unwrap().epoch, epoch);
    }
}

/// A node that announces an epoch every 50 ms for ever, but turns away its first `refusals` subscribers.
async fn announcing_for_ever(refusals: usize, subscribers: Arc<AtomicUsize>) -> String {
    let events = async move |Query(query): Query<HashMap<String, String>>| {
        if subscribers.fetch_add(1, SeqCst) < refusals {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        let event = async |epoch: u64| {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let data = json!({"cluster": "a", "epoch": epoch, "digest": "0", "batches": 0,
                              "changes": 0, "iterations": 0, "chain": format!("c{epoch}")});
            Some((Ok::<_, std::io::Error>(format!("data: {data}\n\n")), epoch + 1))
        };
        let from = query["from"].parse().unwrap();
        Ok(axum::body::Body::from_stream(futures_util::stream::unfold(from, event)))
    };
    serve(Router::new().route("/v1/announcements", get(events))).await
}

#[tokio::test]
async fn a_subscriber_does_not_stay_with_both_streams_on_one_node() {
    let counts = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let first = announcing_for_ever(1, counts[0].clone()).await;
    let nodes = [first, announcing_for_ever(0, counts[1].clone()).await];
    let mut announcements = Client::new(nodes).unwrap().announcements(Some(0));
    for epoch in 0.. {
        assert_eq!(announcements.next().await.unwrap().epoch, epoch);
        assert!(epoch < 400, "no stream went back to the first node");
        if counts[0].load(SeqCst) > 1 {
            break;
        }
    }
}

#[tokio::test]
async fn a_saved_position_is_compared_though_a_later_epoch_has_been_heard() {
    let node = announcing(0).await;
    let connect = async || {
        let client = Client::new([node.clone()]).unwrap();
        client.announcements(Some(9)).next().await.unwrap();
        client
    };
    let saved = |chain: &str| Position { epoch: 1, chain: chain.into() };
    let followed = connect().await.follow("rings", Some(saved("other"))).next().await;
    assert!(matches!(followed, Err(Error::HistoryChanged { epoch: 1 })), "{followed:?}");
    let resume = async |chain| {
        let client = connect().await;
        client.remember(&saved(chain))?;
        client.announcements(Some(2)).next().await
    };
    assert!(matches!(resume("other").await, Err(Error::HistoryChanged { epoch: 1 })));
    assert_eq!(resume("c1").await.unwrap().epoch, 2);
}

#[tokio::test]
async fn forgotten_announcements_are_an_error() {
    let client = Client::new([failing(410, "gone", "unknown").await]).unwrap();
    let mut announcements = client.announcements(Some(0));
    assert_eq!(announcements.next().await.unwrap_err().code(), Some("gone"));
    assert!(announcements.next().await.is_err());
}
