//! The client against scripted nodes that are overloaded, but well.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use tidewater_client::{Batch, Client, Error, SendError};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

const BUSY: [(&str, &str); 1] = [("tidewater-busy", "true")];
const ACKNOWLEDGED: &str = r#"{"epoch": 4}"#;
const REFUSED: &str = r#"{"code": "overloaded", "outcome": "refused"}"#;
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// A client of two nodes that both behave like `router`.
async fn client_of(router: Router) -> Client {
    let mut addresses = Vec::new();
    for router in [router.clone(), router] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap().to_string());
        tokio::spawn(async { axum::serve(listener, router).await });
    }
    Client::new(addresses).unwrap().with_stall_timeout(STALL_TIMEOUT)
}

async fn send_large_batch(router: Router) -> Result<u64, SendError> {
    let batch = Batch::csv(vec![b'\n'; 1 << 20]);
    client_of(router).await.producer("links", "test").send(0, None, &batch).await
}

#[tokio::test]
async fn a_batch_that_a_node_is_working_on_outlasts_every_timeout_and_is_sent_once() {
    static PUTS: AtomicUsize = AtomicUsize::new(0);
    let store = async |_: Bytes| {
        PUTS.fetch_add(1, SeqCst);
        sleep(Duration::from_secs(11)).await;
        ACKNOWLEDGED
    };
    let over_a_full_link = async || (BUSY, sleep(Duration::from_millis(200)).await);
    let node = Router::new().route("/servingz", get(over_a_full_link)).fallback(store);
    send_large_batch(node).await.unwrap();
    assert_eq!(PUTS.load(SeqCst), 1);
}

#[tokio::test]
async fn refusals_by_a_busy_cluster_are_no_stall_and_cost_one_upload() {
    static PUTS: AtomicUsize = AtomicUsize::new(0);
    let opens_at = Instant::now() + 2 * STALL_TIMEOUT;
    let admit = async move || match Instant::now() < opens_at {
        true => (StatusCode::TOO_MANY_REQUESTS, BUSY, REFUSED).into_response(),
        false => ACKNOWLEDGED.into_response(),
    };
    let store = async move |_: Bytes| {
        PUTS.fetch_add(1, SeqCst);
        admit().await
    };
    send_large_batch(Router::new().route("/v1/admission", get(admit)).fallback(store))
        .await
        .unwrap();
    assert_eq!(PUTS.load(SeqCst), 2, "one is refused, and one is taken");
}

#[tokio::test]
async fn a_cluster_that_is_full_or_that_fails_every_batch_is_given_up_on() {
    let full = async |_: Bytes| (StatusCode::TOO_MANY_REQUESTS, REFUSED);
    let fail = async |_: Bytes| {
        sleep(Duration::from_millis(1500)).await;
        (StatusCode::SERVICE_UNAVAILABLE, REFUSED)
    };
    let busy = Router::new().route("/servingz", get(async || BUSY));
    let failing = busy.route("/v1/admission", get(async || ())).fallback(fail);
    for node in [Router::new().fallback(full), failing] {
        let outcome =
            tokio::time::timeout(10 * STALL_TIMEOUT, send_large_batch(node)).await.unwrap();
        let Err(SendError::Refused(error) | SendError::Unknown(error)) = outcome else { panic!() };
        assert!(matches!(error, Error::Unavailable { .. }), "{error}");
    }
}

#[tokio::test]
async fn a_producer_with_a_backlog_finds_how_many_batches_the_cluster_takes_at_once() {
    static REFUSALS: AtomicUsize = AtomicUsize::new(0);
    let room = Arc::new(tokio::sync::Semaphore::new(16));
    let store = async move || {
        let Ok(_room) = room.try_acquire() else {
            REFUSALS.fetch_add(1, SeqCst);
            return (StatusCode::TOO_MANY_REQUESTS, BUSY, REFUSED).into_response();
        };
        sleep(Duration::from_millis(50)).await;
        ACKNOWLEDGED.into_response()
    };
    let client =
        client_of(Router::new().fallback(store)).await.with_stall_timeout(10 * STALL_TIMEOUT);
    let (producer, batch) = (client.producer("links", "test"), Batch::csv("from,to,delta\n"));
    let sends = (0..500).map(|sequence| producer.send(sequence, None, &batch));
    futures_util::future::try_join_all(sends).await.unwrap();
    // Without a window, nearly all would be refused in each of 30 rounds.
    assert!(REFUSALS.load(SeqCst) < 500, "{REFUSALS:?}");
}
