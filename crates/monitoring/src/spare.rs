//! Whether a shard can spare a replica. `/safe-to-stop` and `skein restart` both go by this.

use skein_format::Role;

use crate::NodeStatus;

/// A replica has caught up once it has applied what its leader had at most this long ago. No count of blocks would suit every load.
const MAX_LAG_US: u64 = 1_000_000;

/// One shard's replicas, as seen again and again.
#[derive(Debug, Default)]
pub struct ShardWatch {
    replicas: Vec<(String, Option<NodeStatus>)>,
    /// What a leader had applied, and when.
    goal: Option<(u64, u64)>,
}

impl ShardWatch {
    /// Takes in each replica's id, with its status if it has answered.
    pub fn see(&mut self, replicas: Vec<(String, Option<NodeStatus>)>, now_us: u64) {
        self.replicas = replicas;
        let recent = self.goal.filter(|&(_, then_us)| now_us - then_us <= MAX_LAG_US);
        self.goal = recent.or(self.leader().map(|leader| (leader.applied_index, now_us)));
    }

    /// The last status of replica `id`.
    pub fn status(&self, id: &str) -> Option<&NodeStatus> {
        self.replicas.iter().find(|(other, _)| other == id)?.1.as_ref()
    }

    /// The replica that leads under the highest ballot.
    pub fn leader(&self) -> Option<&NodeStatus> {
        let answers = || self.replicas.iter().flat_map(|(_, status)| status);
        let ballot = answers().map(|status| status.ballot).max()?;
        answers().find(|status| status.role == Role::Leader && status.ballot == ballot)
    }

    /// Fails with the reason unless replica `id` takes its full part, and could lead at once.
    pub fn can_count_on(&self, id: &str) -> Result<(), String> {
        let status = self.status(id).ok_or_else(|| format!("{id} does not answer"))?;
        if let Some(problem) = status.waiting.as_ref().or(status.stall.as_ref()) {
            return Err(format!("{id}: {problem}"));
        }
        let leader = self.leader().ok_or("the shard has no leader")?;
        let warns = |kind| status.warnings.iter().any(|warning| warning.kind == kind);
        let acks = leader.followers.iter().any(|it| it.id == id && it.is_acking() && !it.is_unfit);
        let problem = match () {
            () if status.role == Role::Recovering => "is starting",
            () if status.is_stopping => "is stopping",
            () if status.origin != leader.origin => "has data of another origin",
            () if status.damaged_tables > 0 => "has damaged tables",
            () if warns("disk_full") => "has a full disk",
            () if id == leader.id => return Ok(()),
            () if !acks => "is out of touch with its leader",
            () if self.goal.is_none_or(|(index, _)| status.applied_index < index) => "has not caught up",
            () => return Ok(()),
        };
        Err(format!("{id} {problem}"))
    }

    /// Fails with the reason unless the shard serves, and would go on without replica `id`.
    pub fn can_spare(&self, id: &str) -> Result<(), String> {
        let others = self.replicas.iter().map(|(other, _)| other.as_str()).filter(|&other| other != id);
        let verdicts = Vec::from_iter(others.map(|other| self.can_count_on(other).map(|()| other)));
        let remaining = Vec::from_iter(verdicts.iter().flatten().copied());
        if remaining.len() > self.replicas.len() / 2 {
            return self.can_elect_among(&remaining);
        }
        Err(verdicts
            .into_iter()
            .find_map(Result::err)
            .unwrap_or_else(|| "the shard has no other replica".into()))
    }

    /// Fails unless one of these is in touch with enough of the others to lead. Followers normally send each other nothing.
    fn can_elect_among(&self, remaining: &[&str]) -> Result<(), String> {
        let misses =
            |from, to: &str| self.status(from).is_some_and(|it| it.unreached.iter().any(|id| id == to));
        let mut why = String::new();
        for &one in remaining {
            let apart = Vec::from_iter(
                remaining.iter().copied().filter(|other| misses(one, other) || misses(other, one)),
            );
            if remaining.len() - apart.len() > self.replicas.len() / 2 {
                return Ok(());
            }
            why =
                format!("{one} has no link with {}, so no other leader could be elected", apart.join(" or "));
        }
        Err(why)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Follower;
    use crate::warnings::Warning;

    type Replicas = Vec<(String, Option<NodeStatus>)>;

    /// `a` leads, and all have applied `applied_index`.
    fn shard(ids: &str, applied_index: u64) -> Replicas {
        let ids = || ids.chars().map(String::from);
        let followers = Vec::from_iter(ids().skip(1).map(|id| Follower { id, ..Follower::default() }));
        let status = |id: String| {
            let role = if id == "a" { Role::Leader } else { Role::Follower };
            NodeStatus { id, role, applied_index, followers: followers.clone(), ..NodeStatus::default() }
        };
        ids().map(|id| (id.clone(), Some(status(id)))).collect()
    }

    fn spared(replicas: &Replicas) -> String {
        let mut watch = ShardWatch::default();
        watch.see(replicas.clone(), 0);
        replicas.iter().map(|(id, _)| id.as_str()).filter(|id| watch.can_spare(id).is_ok()).collect()
    }

    #[test]
    fn a_majority_must_remain() {
        for (ids, silent, expected) in
            [("a", 0, ""), ("abc", 0, "abc"), ("abc", 1, "c"), ("abcde", 1, "abcde"), ("abcde", 2, "de")]
        {
            let mut replicas = shard(ids, 7);
            replicas.iter_mut().rev().take(silent).for_each(|replica| replica.1 = None);
            assert_eq!(spared(&replicas), expected);
        }
    }

    #[test]
    fn one_of_those_that_remain_must_reach_a_majority() {
        // The last replica does not reach these.
        for (ids, unreached, expected) in [("abc", "b", "bc"), ("abcde", "bcd", "abcde")] {
            let mut replicas = shard(ids, 7);
            let last = replicas.last_mut().and_then(|it| it.1.as_mut()).unwrap();
            last.unreached = unreached.chars().map(String::from).collect();
            assert_eq!(spared(&replicas), expected);
        }
    }

    #[test]
    fn a_replica_that_answers_need_not_count() {
        let flaws: [fn(&mut NodeStatus, &mut Follower); 8] = [
            |own, _| own.role = Role::Recovering,
            |own, _| own.is_stopping = true,
            |own, _| own.stall = Some("hung".into()),
            |own, _| own.damaged_tables = 1,
            |own, _| own.warnings.push(Warning::new("disk_full", String::new())),
            |own, _| own.applied_index = 6,
            |_, seen| seen.silent_us = 1_000_000,
            |_, seen| seen.is_unfit = true,
        ];
        for flaw in flaws {
            let mut replicas = shard("abc", 7);
            let [(_, Some(leader)), _, (_, Some(last))] = &mut replicas[..] else { unreachable!() };
            flaw(last, &mut leader.followers[1]);
            assert_eq!(spared(&replicas), "c");
        }
    }

    #[test]
    fn a_follower_of_a_busy_leader_counts_if_it_is_less_than_a_second_behind() {
        for (lag_ms, counts) in [(300, true), (1_500, false)] {
            let mut watch = ShardWatch::default();
            let mut looks = (2_000..9_000).step_by(100).map(|now_ms| {
                let mut replicas = shard("abc", now_ms);
                replicas[2] = shard("abc", now_ms - lag_ms).remove(2);
                watch.see(replicas, now_ms * 1_000);
                watch.can_spare("b").is_ok()
            });
            assert_eq!(looks.any(|can_spare| can_spare), counts);
        }
    }
}
