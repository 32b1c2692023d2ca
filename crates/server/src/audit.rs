//! The trace of admin commands and failed logins, as lines of the log with the target `skein::audit`.

use parking_lot::Mutex;
use skein_commands::{Audited, Deed};

use crate::clock;

/// Anybody who reaches a port can cause refusals. So only this many of those without a login get a line each second, and the next line counts the others.
const REFUSALS_PER_S: u64 = 20;

static REFUSALS: Mutex<Budget> = Mutex::new(Budget { second: 0, lines: 0, omitted: 0 });

struct Budget {
    second: u64,
    lines: u64,
    omitted: u64,
}

impl Budget {
    /// If there is room for a line, how many have been omitted since the last.
    fn take(&mut self, second: u64) -> Option<u64> {
        self.lines = if std::mem::replace(&mut self.second, second) == second { self.lines + 1 } else { 1 };
        self.omitted += u64::from(self.lines > REFUSALS_PER_S);
        (self.lines <= REFUSALS_PER_S).then(|| std::mem::take(&mut self.omitted))
    }
}

/// Text from the client is quoted, so that it cannot pass for another line.
pub(crate) fn log(Audited { deed, user, address, request }: Audited) {
    let is_of_user = deed == Deed::Denied && user.is_some();
    let (user, address) = (user.unwrap_or("(unknown)"), address.map(tracing::field::display));
    let what = match deed {
        Deed::Command => {
            return tracing::info!(target: "skein::audit", user, address, request, "admin command");
        }
        Deed::Denied => "denied an admin command",
        Deed::FailedLogin => "failed login",
    };
    let omitted = if is_of_user { Some(0) } else { REFUSALS.lock().take(clock::monotonic_us() / 1_000_000) };
    let Some(omitted) = omitted else { return };
    let omitted_before = Some(omitted).filter(|&count| count > 0);
    tracing::warn!(target: "skein::audit", user, address, request, omitted_before, "{what}");
}

#[test]
fn a_flood_of_refusals_gets_few_lines_and_is_counted() {
    let mut budget = Budget { second: 0, lines: 0, omitted: 0 };
    assert_eq!((0..100).filter_map(|_| budget.take(7)).collect::<Vec<_>>(), [0; REFUSALS_PER_S as usize]);
    assert_eq!([budget.take(9), budget.take(9)], [Some(100 - REFUSALS_PER_S), Some(0)]);
}
