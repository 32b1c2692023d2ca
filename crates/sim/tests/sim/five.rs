//! Five replicas restart while one of them is out of reach. The first test shows that they can. Each of the others plays
//! the case for which one rule exists, and is also what catches that rule's planted bug.

use skein_data::{Answer, Output};
use skein_protocol::{Role, Settings};

use crate::stage::{DELAY_US, Outcome, Stage, node, settings};

/// Longer than any of the plays.
const FOR_EVER: u64 = 100_000;

/// One shard, whose replicas go by their letters.
struct Five(Stage);

impl Five {
    fn new() -> Outcome<Self> {
        Ok(Self(Stage::new(Settings { replicas: 5, ..settings(1) })?))
    }

    fn run(&mut self, delays: u64) -> Outcome {
        self.0.run(delays * DELAY_US)
    }

    /// Loses all that any of `from` sends to any of `to`, until it is mended.
    fn cut(&mut self, from: &str, to: &str) -> Outcome {
        for (from, to) in from.chars().flat_map(|from| to.chars().map(move |to| (from, to))) {
            self.0.world.cut(node(&format!("s0{from}"))?, node(&format!("s0{to}"))?, FOR_EVER * DELAY_US);
        }
        Ok(())
    }

    /// Leaves only the links within each of these groups.
    fn connect(&mut self, groups: &[&str]) -> Outcome {
        self.0.world.mend();
        for from in "abcde".chars() {
            let is_near = |to| groups.iter().any(|group| group.contains(from) && group.contains(to));
            self.cut(&from.to_string(), &"abcde".replace(is_near, ""))?;
        }
        Ok(())
    }

    fn restart(&mut self, name: &str, wiped: bool) -> Outcome {
        if wiped {
            self.0.world.spoil(node(name)?, 0)
        } else {
            self.0.world.crash(node(name)?, 0)
        }
        self.0.world.start(node(name)?);
        Ok(())
    }

    fn is_recovering(&self, name: &str) -> Outcome<bool> {
        Ok(self.0.world.status(node(name)?).ok_or("it is down")?.role == Role::Recovering)
    }

    /// Commits a write, and returns the incarnation that its delegate put in its id.
    fn write(&mut self, delegate: &str) -> Outcome<u32> {
        let ticket = self.0.ask(delegate, "set x0 a")?;
        self.run(400)?;
        self.0.committed_after_us(ticket)?;
        let sent = format!("multicasts #{ticket} as {delegate}/");
        let id = self.0.lines.iter().find_map(|line| line.text.strip_prefix(&sent)).ok_or("never sent")?;
        Ok(id.split('/').next().unwrap_or_default().parse()?)
    }

    fn find_the_write(&mut self) -> Outcome {
        self.connect(&["abcde"])?;
        self.run(3_000)?;
        let read = self.0.ask("s0c", "get x0")?;
        self.run(400)?;
        match self.0.world.reply(read) {
            Some(Ok(Answer::Committed(found))) if found == &[(0, Output::String("a".into()))] => Ok(()),
            other => Err(format!("the write is lost: {other:?}").into()),
        }
    }
}

#[test]
fn with_one_gone_for_good_the_others_restart_in_turn_even_without_their_disks() -> Outcome {
    let mut five = Five::new()?;
    five.write("s0a")?;
    five.0.world.crash(node("s0e")?, 0);
    for name in ["s0d", "s0c", "s0b", "s0a"] {
        five.restart(name, true)?;
        five.run(200)?;
        assert!(!five.is_recovering(name)?, "{name}");
    }
    five.find_the_write()
}

/// Three answers would be no use here: none of them has the write.
pub fn two_lose_their_disks_while_the_last_witness_is_away() -> Outcome {
    let mut five = Five::new()?;
    five.connect(&["abc", "de"])?;
    five.write("s0a")?;
    five.connect(&["bcde"])?;
    five.restart("s0b", true)?;
    // An old disk looks sound.
    five.0.world.spoil(node("s0c")?, 1);
    five.0.world.start(node("s0c")?);
    five.run(1_000)?;
    five.find_the_write()
}

pub fn a_promise_is_forgotten_on_its_way() -> Outcome {
    let mut five = Five::new()?;
    // Nobody hears e campaign, until its ballot is far above any that the others will pick. Then only d does.
    for _ in 0..4 {
        five.connect(&["cde", "ab"])?;
        five.cut("cd", "cd")?;
        five.0.run_until("s0e", "Campaigned")?;
        five.connect(&["ab"])?;
        five.run(1_100)?;
    }
    five.connect(&["cde", "ab"])?;
    five.cut("cd", "cd")?;
    five.0.run_until("s0e", "Campaigned")?;
    five.connect(&["de", "abc"])?;
    five.0.run_until("s0e", "from s0d: promise")?;

    // d forgets its promise, and helps a and b to commit what c and e do not see.
    five.connect(&["abd", "cd"])?;
    five.restart("s0d", true)?;
    five.0.run_until("s0d", "has recovered")?;
    five.connect(&["abd"])?;
    five.write("s0a")?;
    // With c's promise, e has three.
    five.connect(&["ce"])?;
    five.run(50)?;
    five.connect(&["cde"])?;
    five.run(50)?;
    five.find_the_write()
}

/// A delegate's ids must rise with every start, or other shards take them for a dead process's.
pub fn a_fence_is_forgotten_by_one_peer_after_another() -> Outcome {
    let mut five = Five::new()?;
    // Each of these starts picks a higher fence, and nobody hears of any.
    for _ in 0..20 {
        five.connect(&["abcd", "bcde"])?;
        five.restart("s0e", false)?;
        five.run(2)?;
        five.connect(&["abcd"])?;
        five.run(2)?;
    }
    for (name, groups) in [("s0b", ["acd", "be"]), ("s0c", ["abd", "ce"])] {
        five.connect(&groups)?;
        five.0.run_until("s0e", &format!("from {name}: promised"))?;
        five.connect(&["abcd"])?;
        five.restart(name, true)?;
        five.0.run_until(name, "has recovered")?;
    }
    five.connect(&["abc", "de"])?;
    five.0.run_until("s0e", "from s0d: promised")?;
    five.run(50)?;
    // A write would not be sent, for s0e knows of no leader.
    five.0.ask("s0e", "get x0")?;
    five.run(50)?;
    let sent = five.0.lines.iter().find_map(|line| line.text.strip_prefix("multicasts #0 as s0e/"));
    let before: u32 = sent.and_then(|id| id.split('/').next()).unwrap_or("0").parse()?;

    five.connect(&["abce"])?;
    five.restart("s0e", true)?;
    match five.write("s0e")? {
        after if after > before => Ok(()),
        after => Err(format!("incarnation {after} follows {before}").into()),
    }
}

#[test]
fn two_lost_disks_lose_no_write() -> Outcome {
    two_lose_their_disks_while_the_last_witness_is_away()
}

#[test]
fn a_forgotten_promise_elects_nobody() -> Outcome {
    a_promise_is_forgotten_on_its_way()
}

#[test]
fn a_forgotten_fence_names_no_incarnation() -> Outcome {
    a_fence_is_forgotten_by_one_peer_after_another()
}
