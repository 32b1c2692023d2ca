//! Spreads a workload over several databases. They all use the same names, so any leak between them changes an answer.

use skein_data::{Database, Key, Op, ShardId, Step, Transaction};

use super::workload::{Kind, Workload, transaction};
use crate::rng::Rng;
use crate::world::World;

const SEED_BIT: u64 = 1 << 44;

/// The seed of a run like that of `seed`, in which clients also use two numbered databases.
pub fn seed_with_databases(seed: u64) -> u64 {
    seed | SEED_BIT
}

/// Undoes that.
pub(crate) fn without_databases(seed: u64) -> u64 {
    seed & !SEED_BIT
}

impl Workload {
    /// Gives it its twins.
    pub(super) fn add_databases(&mut self, world: &World, rng: &mut Rng) {
        let numbered = Database::numbered().skip(rng.index(Database::COUNT - 2)).take(2);
        self.twins = numbered.map(|database| self.twin_in(database, &world.settings)).collect();
    }

    /// The steps of a `FLUSHALL`. A client's has one for each numbered database, as soon as those can be written.
    pub(crate) fn flushall(&self) -> Vec<(Key, Op)> {
        let numbered = Database::numbered().filter(|_| !self.twins.is_empty());
        numbered.map(|it| (it.all_keys(), Op::FlushDatabase)).chain([(Key::all(), Op::Flush)]).collect()
    }

    /// A request of this kind that touches `home`, if the workload does and the request is for database 0.
    pub(super) fn request(&self, kind: Kind, home: ShardId, world: &World, rng: &mut Rng) -> Transaction {
        if self.twins.is_empty() {
            return self.own_request(kind, home, world, rng);
        }
        let draw = |kind, rng: &mut Rng| {
            self.twins
                .get(rng.index(self.twins.len() + 1))
                .unwrap_or(self)
                .own_request(kind, home, world, rng)
        };
        let mut request = draw(kind, rng);
        if !matches!(kind, Kind::ReadSeveral | Kind::Write | Kind::Append | Kind::Flush) {
            return request;
        }
        // A block may select another database on its way.
        if rng.percent(30) && request.steps.iter().all(|step| step.key.name.len() < 100) {
            let more = draw(if kind == Kind::Flush { Kind::Write } else { kind }, rng).steps;
            let at = rng.pick(&[0, request.steps.len()]);
            request.steps.splice(at..at, more.into_iter().filter(|step| step.key.name.len() < 100).take(2));
        }
        let is_flushall = rng.percent(25);
        let steps = request.steps.into_iter().flat_map(|Step { key, op, .. }| match op {
            Op::Flush if is_flushall => self.flushall(),
            Op::Flush => vec![(key, Op::FlushDatabase)],
            op => vec![(key, op)],
        });
        Transaction { token: request.token, ..transaction(steps) }
    }
}
