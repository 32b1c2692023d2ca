//! The threads that [fetch](skein_protocol::Effect::Fetch) the records which the leader has missed. Transactions hold their locks
//! meanwhile, so they do not queue behind the [prefetcher](crate::prefetcher)'s new requests.

use std::io;
use std::sync::Arc;

use skein_env::sync::Mutex;
use skein_env::{mpsc, thread};
use skein_protocol::{Fetch, Fetched};

use crate::host::Event;
use crate::store::Store;

const THREADS: usize = 4;

pub(super) fn start(store: &Store) -> io::Result<mpsc::Sender<Fetch>> {
    let (sender, queue) = mpsc::channel();
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..THREADS {
        let (store, queue) = (store.clone(), queue.clone());
        thread::Builder::new().name("fetcher".into()).spawn(move || {
            for wanted in std::iter::from_fn(|| queue.lock().recv().ok()) {
                store.node.post(Event::Fetched(Box::new(fetch(&store, wanted))));
            }
        })?;
    }
    Ok(sender)
}

fn fetch(store: &Store, fetch: Fetch) -> Fetched {
    match fetch.is_expensive {
        true => fetch.carry_out(|key| store.get_unless_damaged(key)),
        false => fetch.carry_out(|key| store.get_if_intact(key).ok()),
    }
}
