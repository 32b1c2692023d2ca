//! Finding out that a crowd needs a line before its members lose their conflicts.
//!
//! No decider can give a script other keys on another shard, as when an order is named after its seat. A thousand such attempts would all be
//! stale, each for a round trip. So a node that sees a crowd at a key runs the script once more, on what its own writes will leave there.

use skein_data::{InSlot, Key, Step};

use super::contention::may_borrow;
use super::run::Run;
use super::{Execution, ScriptHost, members};

impl Execution {
    /// Has the node's requests with this script line up at the crowded `key`, if that chooses their other keys.
    pub(super) fn try_next_value(&self, run: &Run, key: &Key, host: &dyn ScriptHost) -> Option<()> {
        let (hot, eval, now_us) = (host.hot_keys()?, self.program.scripts().next()?, host.monotonic_us());
        if !may_borrow(&self.program)
            || !self.may_run_elsewhere(run)
            || run.has_one_shard(host.slot_map())
            || !hot.heat.is_new_script(key, eval.sha1, now_us)
        {
            return None;
        }
        let source = self.read_cache.over(host, self.began_monotonic_us, None);
        let own = Vec::from_iter(run.steps.iter().filter(|step| step.key == *key).cloned());
        let next = members::run_after(&own, &self.program, &source, self.time.unix_us)?;
        let [old, new] = [run, &next].map(|run| Vec::from_iter(run.steps.iter().filter(|it| it.op.writes())));
        let moves = |(old, new): (&&Step, &&Step)| old.key != new.key && new.key.slot() != key.slot();
        // A run with fewer writes may only have found the train sold out.
        (old.len() == new.len() && old.iter().zip(&new).any(moves))
            .then(|| hot.open_line(key, eval.sha1, now_us))
    }
}
