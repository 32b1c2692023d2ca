//! A decider's run may fail at a lent hash whose names collide. The lender then gets a yes for a step that must fail again in its replay.

use skein_data::Level;
use skein_protocol::Settings;

use crate::channels::Stage;
use crate::cluster::{TestCluster, TestResult, ensure, settings};

/// All names that begin so collide in the hash `c` on shard 1, as long as tables have no seeds.
const ADD: &str = "EVAL \"local number = redis.call('INCR', 'b') \
    local name = string.char(211, 246, 38, 128, 189, 197, 139, 74) .. (10000000 + number) .. string.rep(string.char(0), 16) \
    local added = redis.call('HSET', 'c', name, 'v') return added\" 0";

#[test]
fn a_lender_replays_a_step_that_is_expected_to_collide() -> TestResult {
    let cluster = TestCluster::with_delay(Settings { level: Level::DATABASES, ..settings(3) }, 1_000)?;
    let mut stage = Stage { cluster, sessions: Default::default() };
    for _ in 0..4 {
        let open = |at| stage.open(at, ADD);
        let clients =
            ["s0a", "s1b", "s2c"].repeat(4).into_iter().map(open).collect::<TestResult<Vec<_>>>()?;
        stage.run(500_000)?;
        let replies = Vec::from_iter(clients.iter().flat_map(|&client| stage.texts(client)));
        let count = |text| replies.iter().filter(|reply| reply.contains(text)).count();
        ensure([count(":1"), count("collide")] == [8, 4], &replies)?;
        stage.open("s2a", "DEL c")?;
        stage.run(10_000)?;
    }
    Ok(())
}
