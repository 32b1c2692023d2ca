//! The keys that a connection watches, with the versions at which it saw them.

use std::collections::BTreeMap;

use skein_data::limits::{MAX_STEPS, MAX_TRANSACTION_BYTES};
use skein_data::{Condition, Key, Op, Output, Watched};

use crate::error::Error;
use crate::plan::Plan;
use crate::reply::Outputs;

#[derive(Default)]
pub(super) struct Watches {
    versions: BTreeMap<Key, Watched>,
    key_bytes: usize,
    /// The reply to the next `EXEC`, if a `WATCH` has failed. The client may have pipelined that `EXEC` without seeing
    /// the error, and it must not run unguarded.
    error: Option<Error>,
}

impl Watches {
    /// Notes what a `WATCH` found. A key that is watched already keeps its earlier version.
    pub fn note(&mut self, keys: &[Key], outputs: Outputs) {
        assert_eq!(keys.len(), outputs.len(), "every watched key has a version");
        for (key, (_, output)) in keys.iter().zip(outputs) {
            let Output::Version(version) = output else { panic!("WATCH found {output:?}, not a version") };
            if self.versions.contains_key(key) {
                continue;
            }
            if self.versions.len() == MAX_STEPS || self.key_bytes + key.name.len() > MAX_TRANSACTION_BYTES {
                return self.fail(Error::TransactionTooLarge.aborts());
            }
            self.key_bytes += key.name.len();
            self.versions.insert(key.clone(), *version);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.error.is_none()
    }

    pub fn size_bytes(&self) -> usize {
        self.key_bytes + self.versions.len() * size_of::<(Key, Watched)>()
    }

    pub fn fail(&mut self, reply: Error) {
        self.error.get_or_insert(reply);
    }

    /// Makes `plan` depend on the watched keys.
    pub fn guard(self, plan: &mut Plan) -> Result<(), Error> {
        self.error.map_or(Ok(()), Err)?;
        let mut versions = self.versions.into_iter();
        versions
            .try_for_each(|(key, version)| plan.push_key(key, Op::Guard(Condition::Unchanged(version))))
            .map_err(Error::aborts)
    }
}
