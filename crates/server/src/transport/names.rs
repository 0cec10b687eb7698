//! The addresses of peers' names.
//!
//! A name server that is slow or silent must not keep nodes apart. So a name's first look-up may take as
//! long as the system allows, and a later one that is slow or fails gives way to the last answer.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::timeout;

use crate::Address;
use crate::threads::on_spare_thread;
use crate::timings::WAIT_FOR_NAME_SERVER;

#[derive(Clone, Default)]
struct Name {
    last_answer: Arc<Mutex<Option<Vec<SocketAddr>>>>,
    /// Held during a look-up, so that a silent server takes up only one thread for each name.
    turn: Arc<tokio::sync::Mutex<()>>,
}

pub(super) async fn look_up(Address { host, port }: Address) -> io::Result<Vec<SocketAddr>> {
    static NAMES: Mutex<BTreeMap<(String, u16), Name>> = Mutex::new(BTreeMap::new());
    if let Ok(ip) = host.parse::<IpAddr>() {
        return Ok(vec![SocketAddr::new(ip, port)]);
    }
    let name = NAMES.lock().entry((host.clone(), port)).or_default().clone();
    name.resolve(move || Ok((host, port).to_socket_addrs()?.collect())).await
}

impl Name {
    async fn resolve(
        self,
        ask: impl FnOnce() -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let last = self.last_answer.lock().clone();
        let fresh = async {
            let turn = self.turn.lock_owned().await;
            // An answer that comes too late for this call is kept for the next.
            on_spare_thread(move || {
                let _turn = turn;
                ask().inspect(|found| *self.last_answer.lock() = Some(found.clone()))
            })
            .await?
        };
        match last {
            None => fresh.await,
            Some(last) => Ok(timeout(WAIT_FOR_NAME_SERVER, fresh)
                .await
                .ok()
                .and_then(Result::ok)
                .unwrap_or(last)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn the_last_answer_serves_while_the_name_server_is_silent_and_a_late_one_is_kept() {
        let at = |port| vec![SocketAddr::from(([127, 0, 0, 1], port))];
        let name = Name::default();
        let fails = || Err(io::Error::other("no such name"));
        name.clone().resolve(fails).await.unwrap_err();
        assert_eq!(name.clone().resolve(move || Ok(at(1))).await.unwrap(), at(1));

        let (answer, answered) = mpsc::channel();
        let silent = move || Ok(answered.recv().unwrap());
        assert_eq!(name.clone().resolve(silent).await.unwrap(), at(1));
        answer.send(at(2)).unwrap();
        drop(name.turn.lock().await);
        assert_eq!(name.resolve(fails).await.unwrap(), at(2));
    }
}
