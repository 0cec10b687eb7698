//! A reply that is broken off never passes for whole, even over HTTP/1.0, which has no chunks.

mod watched;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::body::Body;
use axum::routing::get;
use futures_util::{StreamExt, stream};
use tidewater::local::Plan;
use tidewater::{Job, Problem};
use utoipa_axum::router::OpenApiRouter;
use watched::Watched;

const MEBIBYTE: usize = 1 << 20;

/// The status and the body's size, unless an HTTP/1.0 client could tell that the reply is cut off.
fn get_over_http_1_0(job: &Job, path: &str) -> Option<(u16, usize)> {
    let plan = Plan { workers: Some(1), ..Plan::nodes(1) };
    let cluster = Watched::in_process(job, &plan);
    let mut socket = TcpStream::connect(&cluster.addresses()[0]).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut reply = String::new();
    socket.read_to_string(&mut reply).ok()?;
    let (head, body) = reply.split_once("\r\n\r\n")?;
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let is_whole = length.is_none_or(|length| length.parse() == Ok(body.len()));
    is_whole.then(|| (head[9..12].parse().unwrap(), body.len()))
}

/// Asks for a feed that has so many MiB at each reading, and then ends, or fails if that is `Err`.
fn feed(readings: [Result<usize, usize>; 2]) -> Option<(u16, usize)> {
    let read = AtomicUsize::new(0);
    let job = Job::new("feed", |_| {}).feed(move |_| {
        let reading @ (Ok(mebibytes) | Err(mebibytes)) = readings[read.fetch_add(1, SeqCst)];
        let failure = reading.err().map(|_| Err(Problem::unavailable("a worker has died")));
        stream::iter(0..mebibytes).map(|_| Ok(vec![b'x'; MEBIBYTE])).chain(stream::iter(failure))
    });
    get_over_http_1_0(&job, "/v1/epochs/0/changes")
}

#[test]
fn a_long_feed_arrives_whole() {
    assert_eq!(feed([Ok(40), Ok(40)]), Some((200, 40 * MEBIBYTE)));
}

#[test]
fn a_long_feed_that_fails_is_seen_to() {
    assert_eq!(feed([Err(36), Ok(40)]).map(|reply| reply.0), Some(503));
    assert_eq!(feed([Ok(40), Err(36)]), None);
}

#[test]
fn a_long_feed_is_never_trimmed_to_the_length_that_was_measured() {
    for second in [Ok(39), Ok(41), Err(40)] {
        assert_eq!(feed([Ok(40), second]), None);
    }
}

#[test]
fn a_jobs_own_route_is_not_streamed_without_a_length() {
    let streamed = async || Body::from_stream(stream::iter([Ok::<_, Problem>("a row\n")]));
    let job = Job::new("route", |_| {}).routes(OpenApiRouter::new().route("/rows", get(streamed)));
    assert_eq!(get_over_http_1_0(&job, "/rows").map(|reply| reply.0), Some(400));
}
