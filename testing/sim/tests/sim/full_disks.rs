//! A shard without room on a majority of its disks deletes and reads, and refuses the rest.

use skein_data::{Answer, Key, Output, Space, Token, TokenUse};
use skein_protocol::Refusal;
use skein_sim::world::Device;

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

/// Whether the steps are refused for shard 0's disks, rather than committed.
fn is_refused(stage: &mut Stage, delegate: &str, steps: &str) -> Outcome<bool> {
    let ticket = stage.ask(delegate, steps)?;
    stage.run(30 * DELAY_US)?;
    match stage.world.reply(ticket) {
        Some(Err(Refusal::DiskFull(0))) => Ok(true),
        _ => stage.committed_after_us(ticket).map(|_| false),
    }
}

#[test]
pub fn a_shard_grows_only_while_a_majority_has_room() -> Outcome {
    let cases: [(&[&str], &[&str], bool); 5] = [
        (&["s0a"], &[], false),
        (&["s0b"], &[], false),
        (&["s0b"], &["s0c"], true),
        (&["s0b", "s0c"], &[], true),
        (&["s0a", "s0b", "s0c"], &[], true),
    ];
    for (full, down, refuses) in cases {
        let mut stage = Stage::new(settings(2))?;
        for name in full {
            stage.world.fill_disk(node(name)?, 3_000 * DELAY_US);
        }
        for name in down {
            stage.world.crash(node(name)?, 0);
        }
        stage.run(1_100 * DELAY_US)?;
        for (delegate, steps, grows) in [
            ("s0a", "set x0 a", true),
            ("s1a", "set x1 a, add n0 1", true),
            ("s1a", "set x1 a, delete x0", false),
            ("s0a", "get x0", false),
            ("s0a", "get x0, get x1", true),
            ("s1a", "get x1, delete x0", true),
            ("s0a", "flush", false),
        ] {
            ensure(is_refused(&mut stage, delegate, steps)? == (refuses && grows), (full, down, steps))?;
        }
        stage.run(3_000 * DELAY_US)?;
        ensure(!is_refused(&mut stage, "s1a", "set x0 a")?, "that it stays full")?;
    }
    Ok(())
}

fn fill_all(stage: &mut Stage) -> Outcome {
    for name in ["s0a", "s0b", "s0c"] {
        stage.world.fill_disk(node(name)?, 100_000 * DELAY_US);
    }
    stage.run(1_100 * DELAY_US)
}

#[test]
fn a_full_shard_answers_for_the_tokens_that_it_knows_and_saves_no_more() -> Outcome {
    let ask = |stage: &mut Stage, name: &str, purpose, steps: &str| -> Outcome<_> {
        let key = Key { space: Space::Token, name: name.to_owned().into() };
        let ticket = stage.ask_under(Some(Token { key, sent_ms: None, purpose }), "s0b", steps)?;
        stage.run(30 * DELAY_US)?;
        Ok(stage.world.reply(ticket).cloned().ok_or("no reply")?)
    };
    let once = |fingerprint| TokenUse::Once { fingerprint };
    let mut stage = Stage::new(settings(1))?;
    let first = Ok(Answer::Committed(vec![(0, Output::Integer(1))]));
    assert_eq!(ask(&mut stage, "known", once(1), "append x0 a")?, first);
    fill_all(&mut stage)?;
    assert_eq!(ask(&mut stage, "known", once(1), "append x0 a")?, first);
    assert_eq!(ask(&mut stage, "known", TokenUse::Outcome, "")?, first);
    assert_eq!(ask(&mut stage, "known", once(2), "delete x0")?, Ok(Answer::TokenMisused));
    assert_eq!(ask(&mut stage, "new", once(2), "delete x0")?, Err(Refusal::DiskFull(0)));
    assert_eq!(ask(&mut stage, "new", TokenUse::Outcome, "")?, Err(Refusal::DiskFull(0)));
    Ok(())
}

#[test]
pub fn a_full_shard_logs_deletes_no_faster_than_its_store_saves_them() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    fill_all(&mut stage)?;
    stage.world.stall(node("s0a")?, Device::Checkpointer, 2_000 * DELAY_US);
    let delete = format!("delete {}0", "x".repeat(4_000));
    let commits = |stage: &mut Stage| -> Outcome<usize> {
        let mut tickets = Vec::new();
        for _ in 0..500 {
            tickets.push(stage.ask("s0a", &delete)?);
            stage.run(3 * DELAY_US)?;
        }
        stage.run(100 * DELAY_US)?;
        Ok(tickets.into_iter().filter(|&ticket| stage.committed_after_us(ticket).is_ok()).count())
    };
    let while_stalled = commits(&mut stage)?;
    ensure(while_stalled * delete.len() < 1 << 20, while_stalled)?;
    ensure(!is_refused(&mut stage, "s0b", "get x0")?, "that reads wait too")?;
    stage.run(3_000 * DELAY_US)?;
    let afterwards = commits(&mut stage)?;
    ensure(afterwards == 500, afterwards)
}

#[test]
fn a_full_shard_keeps_no_long_log_for_a_replica_that_is_away() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    fill_all(&mut stage)?;
    stage.world.crash(node("s0c")?, 0);
    let delete = format!("delete {}0", "x".repeat(4_000));
    for _ in 0..1_500 {
        stage.ask("s0a", &delete)?;
        stage.run(3 * DELAY_US)?;
        let log_bytes = stage.world.status(node("s0a")?).ok_or("it is down")?.log_bytes;
        ensure(log_bytes < 3 << 19, log_bytes)?;
    }
    Ok(())
}
