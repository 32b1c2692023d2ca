//! Walks over all keys beside transactions and failures, and flushes beside failures.

use skein_data::{Answer, Blob, ExpiryOp, Output, Rejection, SLOTS, Walk, cursor_at, slot_of};
use skein_protocol::{NodeId, Refusal, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::time_races::trouble;

const SECOND_US: u64 = 1_000_000;

fn first_of_two_shards() -> Walk {
    Walk { end: cursor_at(SLOTS / 2), ..Walk::all(None) }.at_one_instant()
}

impl TestCluster {
    pub fn walk(&mut self, delegate: &str, walk: Walk) -> TestResult<Ticket> {
        Ok(self.world.submit(node(delegate)?, walk.request()).ok_or("it is down")?)
    }

    /// How many keys a walk has found, unless it was refused.
    fn found(&self, ticket: Ticket) -> TestResult<Option<u64>> {
        match self.world.reply(ticket) {
            Some(Ok(Answer::Committed(outputs))) if let [(_, Output::Walked(walked))] = &outputs[..] => {
                Ok(Some(walked.count))
            }
            Some(Err(_)) => Ok(None),
            other => Err(format!("#{ticket} has got {other:?}").into()),
        }
    }

    /// The names that a walk has found, if it has been answered.
    pub fn names(&self, ticket: Ticket) -> Option<Vec<Blob>> {
        let Some(Ok(Answer::Committed(outputs))) = self.world.reply(ticket) else { return None };
        let [(_, Output::Walked(walked))] = &outputs[..] else { return None };
        Some(walked.keys.iter().map(|(name, _)| name.clone()).collect())
    }

    /// Whether a write was declined, unless it has neither been that nor committed.
    fn is_declined(&self, ticket: Ticket) -> TestResult<bool> {
        match self.world.reply(ticket) {
            Some(Ok(Answer::Rejected(Rejection::Declined { .. }))) => Ok(true),
            _ => self.committed_after_us(ticket).map(|_| false),
        }
    }

    /// Has `s0b` read one page, and returns the rest of the walk.
    pub fn read_page(&mut self, walk: Walk) -> TestResult<Walk> {
        let ticket = self.walk("s0b", walk.clone())?;
        self.run(100 * DELAY_US)?;
        match self.world.reply(ticket) {
            Some(Ok(Answer::Committed(outputs))) if let [(_, Output::Walked(page))] = &outputs[..] => {
                Ok(Walk { cursor: page.next, source: page.source, ..walk })
            }
            other => Err(format!("#{ticket} has got {other:?}").into()),
        }
    }

    /// Two shards with the key `x0`. Shard 1 has just lost its majority.
    fn with_failing_shard() -> TestResult<Self> {
        let mut cluster = Self::new(settings(2))?;
        cluster.ask("s0a", "set x0 1")?;
        cluster.run(20 * DELAY_US)?;
        [node("s1b")?, node("s1c")?].into_iter().for_each(|it| cluster.world.pause(it, 60 * SECOND_US));
        Ok(cluster)
    }

    fn expect_write_on_shard_0(&mut self) -> TestResult {
        let ticket = self.ask("s0b", "set new0 1")?;
        self.run(SECOND_US)?;
        self.committed_after_us(ticket).map(drop)
    }
}

#[test]
fn a_snapshot_shows_a_key_that_moves_between_shards_exactly_once() -> TestResult {
    let with_storage = TestCluster::with_storage(settings(2), 0)?;
    for mut cluster in [TestCluster::new(settings(2))?, with_storage] {
        cluster.run(SECOND_US)?;
        cluster.ask("s0a", "set x0 1")?;
        cluster.run(100 * DELAY_US)?;
        // There are more walks than a leader keeps snapshots, so each must drop its own.
        for (round, text) in (0..24).zip(["delete x0, set x1 1", "delete x1, set x0 1"].iter().cycle()) {
            let walk = cluster.walk("s1b", Walk::all(None).at_one_instant())?;
            cluster.run(round * DELAY_US / 2)?;
            cluster.ask("s0a", text)?;
            cluster.run(150 * DELAY_US)?;
            ensure(cluster.found(walk)? == Some(1), (round, cluster.found(walk)))?;
        }
    }
    Ok(())
}

/// Shard 0 gets shard 2's vote late, so it takes its snapshot long after shard 1.
#[test]
fn writers_wait_until_their_shard_has_taken_its_snapshot() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.ask("s0a", "set x0 1")?;
    cluster.run(20 * DELAY_US)?;
    let walk = cluster.walk("s2a", Walk::all(None).at_one_instant())?;
    cluster.run_until("s0a", "(Dated)")?;
    cluster.world.hold(node("s2a")?, node("s0a")?, 9 * DELAY_US);
    cluster.run(2 * DELAY_US)?;
    let write = cluster.ask("s0a", "delete x0, set x1 1")?;
    cluster.run(SECOND_US)?;
    cluster.committed_after_us(write)?;
    ensure(cluster.found(walk)? == Some(1), cluster.found(walk))
}

/// The move is proposed before the key's deadline and the snapshot after it, but the snapshot is ordered first. So the move
/// must not find the key either.
#[test]
fn a_snapshot_does_not_miss_a_due_key_that_a_later_transaction_finds_alive() -> TestResult {
    for (touched, needs_key) in [("require x0 = 1, delete x0", true), ("delete y0", false)] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.ask("s0a", "set x0 1 for 30")?;
        cluster.run(20 * DELAY_US)?;
        cluster.world.hold(node("s0b")?, node("s1a")?, 16 * DELAY_US);
        let write = cluster.ask("s0b", &format!("{touched}, set x1 1"))?;
        cluster.run(13 * DELAY_US)?;
        let walk = cluster.walk("s1b", Walk::all(None).at_one_instant())?;
        cluster.run(SECOND_US)?;
        ensure(cluster.is_declined(write)? == needs_key, cluster.world.reply(write))?;
        ensure(cluster.found(walk)? == Some(0), (touched, cluster.found(walk)))?;
    }
    Ok(())
}

/// The move finds the key alive, and shard 1 learns that only after the deadline.
#[test]
fn a_snapshot_does_not_miss_a_key_that_was_moved_just_before_its_deadline() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", "set x0 1 for 30")?;
    cluster.run(24 * DELAY_US)?;
    let write = cluster.ask("s0b", "require x0 = 1, delete x0, set x1 1")?;
    cluster.run_until("s0a", "(Dated)")?;
    cluster.world.hold(node("s0a")?, node("s1a")?, 12 * DELAY_US);
    cluster.run(5 * DELAY_US)?;
    let walk = cluster.walk("s1b", Walk::all(None).at_one_instant())?;
    cluster.run(SECOND_US)?;
    cluster.committed_after_us(write)?;
    ensure(cluster.found(walk)? == Some(1), cluster.found(walk))
}

/// The snapshot is proposed before both deadlines, and ordered after the expiry of the later key.
#[test]
fn a_snapshot_that_has_waited_does_not_show_a_key_after_a_later_one_was_seen_gone() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", "set early0 1 for 30, set late0 1 for 32")?;
    cluster.run(28 * DELAY_US)?;
    cluster.world.set_clock(node("s1a")?, 50 * DELAY_US as i64);
    cluster.world.hold(node("s0b")?, node("s1a")?, 8 * DELAY_US);
    let walk = cluster.walk("s0b", Walk::all(None).at_one_instant())?;
    cluster.run(5 * DELAY_US)?;
    cluster.ask("s0a", "delete late0")?;
    cluster.run(SECOND_US)?;
    ensure(cluster.found(walk)? == Some(0), cluster.found(walk))
}

/// One snapshot is proposed before the key's deadline and another after it. That one is ordered first, and then a write.
#[test]
fn a_due_key_that_one_snapshot_lacks_is_not_in_a_later_one() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", "set x0 1 for 30")?;
    cluster.run(28 * DELAY_US)?;
    cluster.world.pause(node("s1a")?, 6 * DELAY_US);
    let later = cluster.walk("s0a", Walk::all(None).at_one_instant())?;
    cluster.run(3 * DELAY_US)?;
    let earlier = cluster.walk("s0a", first_of_two_shards())?;
    cluster.run(DELAY_US)?;
    cluster.ask("s0a", "set y0 1")?;
    cluster.run(SECOND_US)?;
    let found = (cluster.found(earlier)?, cluster.found(later)?);
    ensure(found == (Some(0), Some(1)), found)
}

/// Shard 0 has voted on the first when it gets the second. Shard 1 does not know yet how late that has put the first.
#[test]
fn a_snapshot_does_not_lack_a_due_key_that_one_with_a_vote_out_will_show() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.set_clock(node("s0a")?, 100 * DELAY_US as i64);
    cluster.ask("s0a", "set x0 1 for 30")?;
    cluster.run(28 * DELAY_US)?;
    cluster.world.hold(node("s0a")?, node("s1a")?, 11 * DELAY_US);
    let later = cluster.walk("s0b", Walk::all(None).at_one_instant())?;
    cluster.run(3 * DELAY_US)?;
    let earlier = cluster.walk("s0a", first_of_two_shards())?;
    cluster.run(3 * DELAY_US)?;
    // Its proposal takes the delivery before it to the disks, which an idle leader is in no hurry to do.
    cluster.walk("s0a", first_of_two_shards())?;
    cluster.run(4 * DELAY_US)?;
    while cluster.world.reply(earlier).is_none() {
        cluster.run(DELAY_US)?;
    }
    cluster.ask("s1a", "set x1 1")?;
    cluster.run(SECOND_US)?;
    let found = (cluster.found(earlier)?, cluster.found(later)?);
    ensure(found == (Some(0), Some(1)), found)
}

/// The write is proposed while the key is alive, and follows the snapshot. Shard 0 gets shard 2's vote late, so it delivers the write first.
#[test]
fn a_snapshot_does_not_miss_a_due_key_that_a_later_reader_has_already_found_alive() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.ask("s0a", "set x0 1 for 30")?;
    cluster.run(20 * DELAY_US)?;
    cluster.world.hold(node("s0b")?, node("s1a")?, 16 * DELAY_US);
    let write = cluster.ask("s0b", "require x0 = 1, set x1 1")?;
    cluster.run(13 * DELAY_US)?;
    let walk = cluster.walk("s2a", Walk::all(None).at_one_instant())?;
    cluster.run(2 * DELAY_US)?;
    cluster.world.hold(node("s2a")?, node("s0a")?, 12 * DELAY_US);
    cluster.run(SECOND_US)?;
    ensure(cluster.is_declined(write)?, cluster.world.reply(write))?;
    ensure(cluster.found(walk)? == Some(0), cluster.found(walk))
}

#[test]
fn a_walk_that_its_client_has_stopped_makes_room_for_others_at_once() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", "set x0 1")?;
    cluster.run(20 * DELAY_US)?;
    for _ in 0..20 {
        let rest = cluster.read_page(Walk::all(Some(1)).at_one_instant())?;
        ensure(rest.cursor < rest.end, &rest)?;
        cluster.world.stop_walk(node("s0b")?, rest);
    }
    Ok(())
}

/// The walk takes longer than a snapshot's lease, and is with its client for most of the time.
#[test]
fn a_slow_walk_keeps_its_snapshots() -> TestResult {
    let mut cluster = TestCluster::new(settings(4))?;
    cluster.ask("s0a", "set x0 1, set x1 1, set x2 1, set x3 1")?;
    cluster.run(SECOND_US)?;
    let mut walk = Walk::all(Some(1)).at_one_instant();
    for _ in 0..4 {
        walk = cluster.read_page(walk)?;
        for _ in 0..24 {
            cluster.ask("s0b", "get x0")?;
            cluster.run(SECOND_US / 10)?;
        }
    }
    ensure(walk.cursor == walk.end, &walk)
}

#[test]
fn a_snapshot_that_meets_a_failed_shard_does_not_stop_the_others() -> TestResult {
    let mut cluster = TestCluster::with_failing_shard()?;
    let walk = cluster.walk("s0a", Walk::all(None).at_one_instant())?;
    cluster.run(3 * DELAY_US)?;
    cluster.world.crash(node("s0a")?, 0);
    cluster.run(2 * SECOND_US)?;
    ensure(cluster.world.reply(walk).is_none(), cluster.world.reply(walk))?;
    cluster.expect_write_on_shard_0()
}

#[test]
fn a_walk_waits_only_for_transactions_in_doubt_that_write_in_its_slots() -> TestResult {
    let mut cluster = TestCluster::with_failing_shard()?;
    let slot = slot_of(&cluster.key("y0")?.name);
    cluster.ask("s0a", "set y0 1, set y1 1")?;
    cluster.run(SECOND_US)?;
    for (slot, expected) in [(slot, None), (slot + 1, Some(0))] {
        let walk = Walk { cursor: cursor_at(slot), end: cursor_at(slot + 1), ..Walk::all(None) };
        for walk in [walk.clone(), walk.at_one_instant()] {
            let ticket = cluster.walk("s0b", walk)?;
            cluster.expect_write_on_shard_0()?;
            ensure(cluster.found(ticket)? == expected, cluster.found(ticket))?;
        }
    }
    Ok(())
}

#[test]
fn a_flush_that_meets_a_failed_shard_does_not_stop_the_others() -> TestResult {
    let mut cluster = TestCluster::with_failing_shard()?;
    cluster.ask("s0a", "flush")?;
    cluster.run(SECOND_US)?;
    cluster.expect_write_on_shard_0()
}

impl TestCluster {
    fn run_to_reply(&mut self, ticket: Ticket) -> TestResult {
        while self.world.reply(ticket).is_none() {
            self.run(DELAY_US / 4)?;
        }
        Ok(())
    }

    /// Two keys on shard 0, and one on shard 1 that is set after their reply and lasts 2 ms longer.
    fn with_early_and_late(shards: u16, link_ms: u64, lifetime_ms: u64) -> TestResult<Self> {
        let mut cluster = Self::with_delay(settings(shards), link_ms * DELAY_US)?;
        cluster.run(SECOND_US)?;
        let early = cluster.ask("s0a", &format!("set x0 1 for {lifetime_ms}, set y0 1 for {lifetime_ms}"))?;
        cluster.run_to_reply(early)?;
        let late = cluster.ask("s1a", &format!("set x1 1 for {}", lifetime_ms + 2))?;
        cluster.run_to_reply(late)?;
        Ok(cluster)
    }
}

/// The leader of the later key is paused at each step of the snapshot, and at each distance from the deadlines.
#[test]
fn a_snapshot_does_not_list_a_key_and_lack_one_of_another_shard_that_ends_later() -> TestResult {
    for (link_ms, delegate) in [(1, "s0a"), (1, "s1a"), (5, "s0a"), (5, "s1a")] {
        for (start_ms, half_links) in (30..100).step_by(5).flat_map(|ms| (0..12).map(move |it| (ms, it))) {
            let mut cluster = TestCluster::with_early_and_late(2, link_ms, 100)?;
            cluster.run(start_ms * DELAY_US)?;
            let walk = cluster.walk(delegate, Walk::all(None).at_one_instant())?;
            cluster.run(half_links * link_ms * DELAY_US / 2)?;
            cluster.world.pause(node("s1a")?, 30 * DELAY_US);
            cluster.run_to_reply(walk)?;
            let found = cluster.found(walk)?;
            ensure(matches!(found, Some(0 | 1 | 3)), (link_ms, delegate, start_ms, half_links, found))?;
        }
    }
    Ok(())
}

/// A write in doubt keeps the snapshot from its lock on shard 0 until the key is due. Meanwhile a block that reads its time
/// waits for shard 2. The sale follows the snapshot on shard 1, and must not get a date from before that.
#[test]
fn a_snapshot_does_not_lack_a_key_that_a_later_block_finds_alive() -> TestResult {
    let mut sales = 0;
    for (start_ms, doubt_ms) in (60..100).flat_map(|ms| [8, 12].map(|doubt_ms| (ms, doubt_ms))) {
        let mut cluster = TestCluster::new(settings(4))?;
        cluster.run(SECOND_US)?;
        cluster.ask("s0a", "set x0 1 for 100, set seat2 1 for 9000")?;
        cluster.run(start_ms * DELAY_US)?;
        cluster.world.hold(node("s3a")?, node("s0a")?, doubt_ms * DELAY_US);
        cluster.ask("s0a", "delete z0, delete z3")?;
        let walk = cluster.walk("s0a", first_of_two_shards())?;
        let sale = cluster.ask("s0a", "require x0 = 1, pttl x0, set y1 1")?;
        cluster.ask("s0a", "pttl x0, ttl seat2")?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s2a")?, node("s0a")?, 20 * DELAY_US);
        cluster.run(SECOND_US)?;
        let (is_sold, found) = (!cluster.is_declined(sale)?, cluster.found(walk)?);
        ensure(found >= Some(is_sold.into()), (start_ms, doubt_ms, found))?;
        sales += usize::from(is_sold);
    }
    ensure((1..80).contains(&sales), sales)
}

/// The same on links so fast that all of it fits into a millisecond. The sale shows the time of one shard or of two.
#[test]
fn a_snapshot_does_not_lack_a_key_that_a_later_block_finds_alive_a_millisecond_earlier() -> TestResult {
    const LINK_US: u64 = 50;
    for steps in ["require x0 = 1, pttl x0, set y1 1", "require x0 = 1, pttl x0, set y1 1 for 9000"] {
        let mut sales = 0;
        for start_us in (98_000..102_000).step_by(100) {
            let mut cluster = TestCluster::with_delay(settings(4), LINK_US)?;
            cluster.run(SECOND_US)?;
            cluster.ask("s0a", "set x0 1 for 100, set seat2 1 for 9000")?;
            cluster.run(start_us)?;
            cluster.world.hold(node("s3a")?, node("s0a")?, 12 * LINK_US);
            cluster.ask("s0a", "delete z0, delete z3")?;
            let walk = cluster.walk("s0a", first_of_two_shards())?;
            let sale = cluster.ask("s0a", steps)?;
            cluster.ask("s0a", "pttl x0, ttl seat2")?;
            cluster.run(5 * LINK_US / 2)?;
            cluster.world.hold(node("s2a")?, node("s0a")?, 40 * LINK_US);
            cluster.run(SECOND_US)?;
            let (is_sold, found) = (!cluster.is_declined(sale)?, cluster.found(walk)?);
            ensure(found >= Some(is_sold.into()), (steps, start_us, found))?;
            sales += usize::from(is_sold);
        }
        ensure((1..40).contains(&sales), (steps, sales))?;
    }
    Ok(())
}

/// Shard 0 grants the lock, and then a block that reads its time waits for shard 2. Shard 1 grants it after both deadlines.
#[test]
fn a_snapshot_does_not_list_a_key_that_is_alive_only_at_the_date_of_a_waiting_block() -> TestResult {
    for (start_ms, half_links) in (84..96).flat_map(|ms| (2..8).map(move |it| (ms, it))) {
        let mut cluster = TestCluster::with_early_and_late(3, 1, 100)?;
        cluster.ask("s0a", "set seat2 1 for 9000")?;
        cluster.run(start_ms * DELAY_US)?;
        let walk = Walk { end: cursor_at(SLOTS / 3 * 2), ..Walk::all(None) }.at_one_instant();
        let walk = cluster.walk("s1a", walk)?;
        cluster.world.hold(node("s0a")?, node("s1a")?, 10 * DELAY_US);
        cluster.ask("s0a", "pttl x0, ttl seat2")?;
        cluster.run(half_links * DELAY_US / 2)?;
        cluster.world.hold(node("s2a")?, node("s0a")?, 11 * DELAY_US);
        cluster.run_to_reply(walk)?;
        let found = cluster.found(walk)?;
        ensure(matches!(found, Some(0 | 1 | 3)), (start_ms, half_links, found))?;
    }
    Ok(())
}

/// What a walk finds while a key of shard 0 ends in every millisecond.
fn found_beside_many_deadlines(walk: Walk) -> TestResult<Option<u64>> {
    let mut cluster = TestCluster::new(settings(2))?;
    let keys = (20..1_000).map(|ms| format!("set hold{ms}-0 a for {ms}"));
    cluster.ask("s0a", &Vec::from_iter(keys).join(", "))?;
    cluster.run(30 * DELAY_US)?;
    let walk = cluster.walk("s1b", walk)?;
    cluster.run(SECOND_US)?;
    cluster.found(walk)
}

#[test]
fn a_snapshot_of_one_shard_is_not_refused_for_deadlines() -> TestResult {
    let found = found_beside_many_deadlines(first_of_two_shards())?;
    ensure(found > Some(950), found)
}

/// No answer could be proven: see journal/bugs/keys-is-refused-while-many-keys-expire.md.
#[test]
fn a_snapshot_of_two_shards_is_refused_while_keys_keep_ending() -> TestResult {
    let found = found_beside_many_deadlines(Walk::all(None).at_one_instant())?;
    ensure(found.is_none(), found)
}

/// A key ends in every millisecond on each shard. Only those of the second pattern make the answer uncertain.
#[test]
fn a_snapshot_is_refused_only_for_keys_that_match_its_pattern() -> TestResult {
    for mut cluster in [TestCluster::new(settings(2))?, TestCluster::with_storage(settings(2), 0)?] {
        cluster.run(SECOND_US)?;
        let holds = (20..1_000).map(|ms| format!("set hold{ms}-0 a for {ms}, set hold{ms}-1 a for {ms}"));
        let steps =
            Vec::from_iter(holds).join(", ") + ", set seat0 a, set seat1 a for 9000, set seat-1 a for 1";
        let set = cluster.ask("s0a", &steps)?;
        cluster.run_to_reply(set)?;
        cluster.run(20 * DELAY_US)?;
        let matching = |pattern: &str| Walk { pattern: Some(pattern.into()), ..Walk::all(Some(9_000)) };
        let seats = cluster.walk("s1b", matching("seat*").at_one_instant())?;
        let holds = cluster.walk("s1b", matching("hold*-1*").at_one_instant())?;
        cluster.run(2 * SECOND_US)?;
        let mut names = cluster.names(seats).ok_or_else(|| format!("{:?}", cluster.world.reply(seats)))?;
        names.retain(|name| name.starts_with(b"seat"));
        ensure(names == [cluster.key("seat0")?.name, cluster.key("seat1")?.name], names)?;
        ensure(cluster.world.reply(holds) == Some(&Err(Refusal::NoSnapshot)), cluster.found(holds))?;
    }
    Ok(())
}

/// Shard 1 hears late of shard 0's lock, and meanwhile more of its keys end than a chunk reports. `witness0` ends with them, so only
/// the first snapshot lists it.
#[test]
fn a_snapshot_finds_the_one_key_that_matches_among_several_chunks_of_due_keys() -> TestResult {
    for (pattern, restarts) in
        [("seat*", false), ("hold0-*", true), ("hold7-*", true), (r"h\old1[9]99-*", true)]
    {
        let mut cluster = TestCluster::with_storage(settings(2), 0)?;
        cluster.run(SECOND_US)?;
        let holds = (0..2_000).map(|at| format!("set hold{at}-1 a for 300"));
        let seats = (0..100).map(|at| format!("set seat{at}-1 a"));
        cluster.ask("s0a", &(Vec::from_iter(holds.chain(seats)).join(", ") + ", set witness0 a for 300"))?;
        cluster.run(280 * DELAY_US)?;
        let walk = Walk { pattern: Some(pattern.into()), ..Walk::all(Some(9_000)) };
        let walk = cluster.walk("s0b", walk.at_one_instant())?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s0a")?, node("s1a")?, 30 * DELAY_US);
        cluster.run(SECOND_US)?;
        let names = cluster.names(walk).ok_or_else(|| format!("{:?}", cluster.world.reply(walk)))?;
        let count = |start: &[u8]| names.iter().filter(|name| name.starts_with(start)).count();
        let counts = [count(b"seat"), count(b"hold"), count(b"witness")];
        ensure(counts == [100, 0, usize::from(!restarts)], (pattern, counts))?;
    }
    Ok(())
}

/// Keys end one after another on three shards. Blocks move some of them at their deadlines, and others hold the shards' times.
/// Returns how many walks were answered while only some of the keys had ended.
fn race(seed: u64) -> TestResult<usize> {
    const KEYS: u64 = 12;
    let (mut cluster, mut rng) = (TestCluster::new(settings(3))?, fastrand::Rng::with_seed(seed));
    let gap_ms = rng.u64(3..9);
    let hold = |at: u64| format!("hold{at}-{}", at % 3);
    let sold = |at: u64| format!("sold{at}-{}", (at + 1) % 3);
    let holds = (0..KEYS).map(|at| format!("set {} a for {}", hold(at), 30 + at * gap_ms));
    cluster.ask("s0a", &Vec::from_iter(holds).join(", "))?;
    cluster.run(10 * DELAY_US)?;
    let leader = |shard| NodeId { shard, replica: 0 };
    (0..3).for_each(|shard| cluster.world.set_clock(leader(shard), rng.i64(0..30_000)));
    let (mut walks, mut moves) = (Vec::new(), Vec::new());
    for ms in 10..30 + KEYS * gap_ms {
        let any = NodeId { shard: rng.u16(..3), replica: rng.u8(..3) };
        let (delegate, next) =
            (format!("{any:?}"), ((ms + rng.u64(..15)).saturating_sub(30) / gap_ms).min(KEYS - 1));
        match rng.u8(..30) {
            0..3 => cluster.world.hold(leader(any.shard), leader(rng.u16(..3)), rng.u64(..15) * DELAY_US),
            3 => cluster.world.pause(leader(any.shard), rng.u64(..12) * DELAY_US),
            4..8 => walks.push(cluster.walk(&delegate, Walk::all(Some(100)).at_one_instant())?),
            8..12 => _ = cluster.ask(&delegate, &format!("pttl {}, ttl {}", hold(next), hold(next + 1)))?,
            12 => {
                let steps = format!("require {0} = a, delete {0}, set {1} a", hold(next), sold(next));
                moves.push((next, cluster.ask(&delegate, &steps)?));
            }
            _ => {}
        }
        cluster.run(DELAY_US)?;
    }
    cluster.run(2 * SECOND_US)?;
    moves.retain(|&(_, ticket)| cluster.committed_after_us(ticket).is_ok());
    let mut between = 0;
    for walk in walks {
        let Some(Ok(Answer::Committed(outputs))) = cluster.world.reply(walk) else { continue };
        let [(_, Output::Walked(walked))] = &outputs[..] else { return Err("it is no walk".into()) };
        let has = |name: String| cluster.key(&name).map(|key| walked.keys.iter().any(|it| it.0 == key.name));
        let mut listed = Vec::new();
        for at in 0..KEYS {
            match moves.iter().any(|&(moved, _)| moved == at) {
                true => ensure(has(hold(at))? != has(sold(at))?, (at, walked))?,
                false => listed.push(has(hold(at))?),
            }
        }
        ensure(listed.is_sorted(), &listed)?;
        between += usize::from(listed.first() != listed.last());
    }
    Ok(between)
}

/// The environment variable `RACES` asks for more.
#[test]
fn one_instant_explains_each_snapshot_beside_random_deadlines_and_delays() -> TestResult {
    let mut between = 0;
    for seed in 0..std::env::var("RACES").map_or(Ok(200), |races| races.parse())? {
        between += race(seed).map_err(|error| format!("seed {seed}: {error}"))?;
    }
    ensure(between >= 100, between)
}

/// Keys end one after another on one or three shards, while leaders fail in every way. Near its deadline a key may be made to last,
/// or be read by a block that leaves a mark on another shard. Returns how many walks were answered while only some of the keys had ended.
fn race_with_failures(seed: u64) -> TestResult<usize> {
    const KEYS: u64 = 16;
    let mut rng = fastrand::Rng::with_seed(seed);
    let (shards, gap_ms) = (if seed.is_multiple_of(4) { 1 } else { 3 }, rng.u64(4..25));
    let mut cluster = TestCluster::new(settings(shards))?;
    let hold = |at: u64| format!("hold{at}-{}", at % u64::from(shards));
    let mark = |at: u64| format!("mark{at}-{}", (at + 1) % u64::from(shards));
    let holds = (0..KEYS).map(|at| format!("set {} a for {}", hold(at), 30 + at * gap_ms));
    let others = (30..30 + KEYS * gap_ms).map(|ms| format!("set other{ms}-{} a for {ms}", shards - 1));
    cluster.ask("s0a", &Vec::from_iter(holds.chain(others)).join(", "))?;
    cluster.run(10 * DELAY_US)?;
    let (mut walks, mut restarts) = (Vec::new(), Vec::new());
    for ms in 10..30 + KEYS * gap_ms {
        let mut any = || NodeId { shard: rng.u16(..shards), replica: rng.u8(..3) };
        let (delegate, [one, other]) = (any(), [any(), any()].map(|it| cluster.world.leader(it.shard)));
        restarts.extract_if(.., |(at_ms, _)| *at_ms == ms).for_each(|(_, node)| cluster.world.start(node));
        if let (Some(leader), Some(other)) = (one, other) {
            match rng.u8(..12) {
                0 => cluster.world.hold(leader, other, rng.u64(..15) * DELAY_US),
                1..4 if shards > 1 && trouble(&mut cluster, leader, other, &mut rng)? => {
                    restarts.push((ms + 20, leader))
                }
                4 if rng.u8(..5) == 0 => cluster.world.transfer_leadership(leader),
                _ => {}
            }
        }
        let next = ((ms + rng.u64(..12)).saturating_sub(30) / gap_ms).min(KEYS - 1);
        let choice = rng.u8(..40);
        let mut request = match choice {
            0..5 => Walk { pattern: Some("[hm]*".into()), ..Walk::all(Some(999)) }.at_one_instant().request(),
            5..9 => cluster.transaction(None, &format!("pttl {}, ttl {}", hold(next), hold(next + 1)))?,
            9 => cluster.transaction(None, &format!("get {}", hold(next)))?,
            10 => cluster.transaction(None, &format!("get {}, pttl {}", hold(next), hold(next + 1)))?,
            11..14 => {
                cluster.transaction(None, &format!("require {} = a, set {} a", hold(next), mark(next)))?
            }
            _ => Default::default(),
        };
        if let 9 | 10 = choice {
            request.steps[0].op = ExpiryOp::Persist.into();
        }
        if choice < 14 {
            walks.extend(cluster.world.submit(delegate, request).filter(|_| choice < 5));
        }
        cluster.run(DELAY_US)?;
    }
    restarts.into_iter().for_each(|(_, node)| cluster.world.start(node));
    // The snapshots of delegates that have crashed keep their places until their leases end.
    cluster.run(8 * SECOND_US)?;
    let last = cluster.walk("s0b", Walk::all(Some(999)).at_one_instant())?;
    cluster.run(SECOND_US)?;
    let last = cluster.names(last).ok_or("the last walk is refused")?;
    let mut shown = Vec::new();
    for names in walks.iter().filter_map(|&ticket| cluster.names(ticket)) {
        let (mut holds, mut marks) = (Vec::new(), Vec::new());
        for at in 0..KEYS {
            let (hold, mark) = (cluster.key(&hold(at))?.name, cluster.key(&mark(at))?.name);
            // A key that was made to last has always been there. One that is gone cannot be found alive afterwards.
            ensure(names.contains(&hold) || !last.contains(&hold), (&hold, &names))?;
            ensure(names.contains(&hold) || names.contains(&mark) == last.contains(&mark), (&mark, &names))?;
            holds.extend((!last.contains(&hold)).then(|| names.contains(&hold)));
            marks.push(names.contains(&mark));
        }
        shown.push((holds, marks));
    }
    // No snapshot has more keys left than another and yet a mark that this lacks.
    for ((holds, marks), (other_holds, other_marks)) in
        shown.iter().flat_map(|a| shown.iter().map(move |b| (a, b)))
    {
        let exceeds = |a: &[bool], b: &[bool]| a.iter().zip(b).any(|(a, b)| a > b);
        ensure(!(exceeds(holds, other_holds) && exceeds(marks, other_marks)), (holds, other_holds))?;
    }
    Ok(shown.iter().filter(|(holds, _)| holds.first() != holds.last()).count())
}

#[test]
fn no_snapshot_lacks_a_key_that_is_found_alive_later_while_leaders_fail() -> TestResult {
    let mut between = 0;
    for seed in 0..std::env::var("RACES").map_or(Ok(100), |races| races.parse())? {
        between += race_with_failures(seed).map_err(|error| format!("seed {seed}: {error}"))?;
    }
    ensure(between >= 100, between)
}
