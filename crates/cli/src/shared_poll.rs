//! One poll at a time, which serves all the threads that waited for it.

use std::sync::{Arc, Mutex};
use std::time::Instant;

pub struct SharedPoll<T> {
    /// When it began, and what it found.
    latest: Mutex<Option<(Instant, Arc<T>)>>,
}

impl<T> SharedPoll<T> {
    pub fn new() -> Self {
        Self { latest: Mutex::default() }
    }

    /// The result of a poll that began after this call.
    pub fn fresh<E>(&self, poll: impl FnOnce() -> Result<T, E>) -> Result<Arc<T>, E> {
        let asked_at = Instant::now();
        let mut latest = self.latest.lock().expect("no poll panics");
        let (_, found) = match &*latest {
            Some(latest) if latest.0 > asked_at => latest,
            _ => latest.insert((Instant::now(), Arc::new(poll()?))),
        };
        Ok(found.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Barrier;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn threads_share_polls_and_get_none_from_before_they_asked() {
        let (polls, start) = (SharedPoll::new(), Barrier::new(50));
        let poll = || {
            let began = Instant::now();
            thread::sleep(Duration::from_millis(300));
            Ok::<_, ()>(began)
        };
        let ask = || {
            start.wait();
            let asked_at = Instant::now();
            let began = *polls.fresh(poll).unwrap();
            assert!(began >= asked_at);
            began
        };
        let distinct = thread::scope(|scope| {
            let threads = Vec::from_iter((0..50).map(|_| scope.spawn(ask)));
            BTreeSet::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
        });
        assert!(distinct.len() <= 25, "{} polls", distinct.len());
    }
}
