//! A script's `KEYS` has found the keys that a reader's copy has just before that script's change.

use std::collections::BTreeMap;

use skein_data::script::Listing;
use skein_data::{Answer, Database, Glob, Part, Records, Space, Timestamp};
use skein_protocol::Delivery;

use crate::check::{CheckResult, Invariant, ensure};

/// The checks of each transaction that has committed.
#[derive(Default)]
pub(super) struct Lists(BTreeMap<Timestamp, Vec<(Database, Listing)>>);

impl Lists {
    pub fn on_delivery(&mut self, Delivery { decision, .. }: &Delivery, part: &Part) {
        if part.has_listed_keys() && matches!(Answer::of(&decision.verdicts), Answer::Committed(_)) {
            let listings = part.listings().map(|(key, listing)| (key.database, listing.clone()));
            self.0.entry(decision.timestamp).or_default().extend(listings);
        }
    }

    /// `rows` have all changes below `timestamp`.
    pub fn check(&self, timestamp: Timestamp, rows: &Records) -> CheckResult {
        for (database, listing) in self.0.get(&timestamp).into_iter().flatten() {
            let Some((pattern, _, names)) = listing.checked() else { continue };
            // A key with a deadline may have ended, though no change says so yet.
            let lasting = rows
                .iter()
                .filter(|(key, it)| key.section() == Space::Data.of(*database) && it.deadline_ms.is_none());
            let (glob, mut present) = (Glob::new(pattern), lasting.map(|(key, _)| &key.name));
            let missed = present.find(|name| glob.matches(name) && !names.contains(name));
            ensure!(
                missed.is_none(),
                Invariant::Changes,
                "{missed:?} precedes {timestamp:?}, which missed it"
            );
            // The names of the other check are only candidates, which the script has tested.
            let mut untested = names.iter().filter(|_| matches!(listing, Listing::CheckBoth { .. }));
            let gone = untested.find(|&name| !rows.contains_key(&database.key(name.clone())));
            ensure!(gone.is_none(), Invariant::Changes, "{gone:?} goes before {timestamp:?}, which found it");
        }
        Ok(())
    }
}
