//! The addresses of peers' names.
//!
//! A lookup blocks a thread, cannot be called off, and takes many seconds if a name server is down. So a dial uses the
//! addresses that the name last had, and starts a lookup for the sake of later dials. A name has at most one lookup at a
//! time, on a thread of its own. An old address does no harm, since the handshake checks who answers there.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use skein_config::Address;
use tokio::sync::watch;

/// The least time between two lookups of a name. A peer that is down is dialled far more often.
const PAUSE: Duration = Duration::from_millis(250);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub(crate) struct Names {
    look_up: Arc<LookUp>,
    names: Mutex<HashMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    /// The last answer, or the last error if there has been none. `None` until the first lookup ends.
    found: Option<Result<Vec<SocketAddr>, String>>,
    has_thread: bool,
}

impl Default for Names {
    fn default() -> Self {
        Self::new(|host| Ok((host, 0).to_socket_addrs()?.collect()))
    }
}

impl Names {
    fn new(look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), names: Mutex::default() }
    }

    /// Where to dial. It waits only for a name's first lookup, which goes on if the caller gives up.
    pub async fn resolve(&self, address: &Address) -> io::Result<Vec<SocketAddr>> {
        if let Ok(ip) = address.host.parse::<IpAddr>() {
            return Ok(vec![SocketAddr::new(ip, address.port)]);
        }
        let name = self.names.lock().entry(address.host.clone()).or_default().clone();
        self.refresh(&address.host, &name);
        let found = name.subscribe().wait_for(|name| name.found.is_some()).await.map(|it| it.found.clone());
        let found = found.ok().flatten().expect("the lookup has ended");
        let mut sockets = found.map_err(|why| io::Error::new(ErrorKind::HostUnreachable, why))?;
        sockets.iter_mut().for_each(|socket| socket.set_port(address.port));
        Ok(sockets)
    }

    fn refresh(&self, host: &str, name: &watch::Sender<Name>) {
        if !name.send_if_modified(|name| !std::mem::replace(&mut name.has_thread, true)) {
            return;
        }
        let (look_up, host, shared) = (self.look_up.clone(), host.to_owned(), name.clone());
        let spawned = thread::Builder::new().name("name-lookup".into()).spawn(move || {
            let found = look_up(&host);
            shared.send_modify(|name| name.update(found));
            thread::sleep(PAUSE);
            shared.send_modify(|name| name.has_thread = false);
        });
        if let Err(error) = spawned {
            name.send_modify(|name| {
                name.update(Err(error));
                name.has_thread = false;
            });
        }
    }
}

impl Name {
    /// A failure says more about the name server than about the host, so it does not displace an answer.
    fn update(&mut self, found: io::Result<Vec<SocketAddr>>) {
        if found.is_ok() || !matches!(self.found, Some(Ok(_))) {
            self.found = Some(found.map_err(|error| error.to_string()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::sync::mpsc;

    use tokio::time::{sleep, timeout};

    use super::*;

    const MOMENT: Duration = Duration::from_millis(5);

    /// Each lookup of `slow` waits for an answer on the channel, and is counted. Other names are found at once.
    fn names() -> (Names, mpsc::Sender<Option<&'static str>>, Arc<AtomicUsize>) {
        let ((answer, answers), count) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        let (answers, lookups) = (Mutex::new(answers), count.clone());
        let names = Names::new(move |host| {
            lookups.fetch_add(usize::from(host == "slow"), SeqCst);
            let ip = if host == "slow" { answers.lock().recv().ok().flatten() } else { Some("10.0.0.9") };
            Ok(vec![SocketAddr::new(ip.ok_or(ErrorKind::TimedOut)?.parse().unwrap(), 0)])
        });
        (names, answer, count)
    }

    async fn resolve(names: &Names, address: &str) -> String {
        names.resolve(&address.parse().unwrap()).await.unwrap()[0].to_string()
    }

    #[tokio::test]
    async fn dials_that_give_up_share_one_lookup_which_outlives_them_and_holds_up_no_other() {
        let (names, answer, count) = names();
        for _ in 0..50 {
            assert!(timeout(MOMENT, resolve(&names, "slow:1")).await.is_err());
        }
        assert_eq!(resolve(&names, "quick:1").await, "10.0.0.9:1");
        assert!(count.load(SeqCst) <= 1);
        answer.send(Some("10.0.0.1")).unwrap();
        assert_eq!(resolve(&names, "slow:2").await, "10.0.0.1:2");
    }

    #[tokio::test]
    async fn an_address_is_kept_through_failed_lookups_until_the_name_has_another() {
        let (names, answer, count) = names();
        [Some("10.0.0.1"), None].into_iter().for_each(|ip| answer.send(ip).unwrap());
        while count.load(SeqCst) < 3 {
            assert_eq!(resolve(&names, "slow:1").await, "10.0.0.1:1");
            sleep(MOMENT).await;
        }
        assert_eq!(resolve(&names, "slow:1").await, "10.0.0.1:1");
        answer.send(Some("10.0.0.2")).unwrap();
        while resolve(&names, "slow:1").await != "10.0.0.2:1" {
            sleep(MOMENT).await;
        }
    }
}
