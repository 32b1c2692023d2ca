//! A single shard, for directed tests of restarts.

use skein_data::{Answer, Output};
use skein_protocol::{Role, Settings, Status};
use skein_sim::Disk;
use skein_sim::world::World;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Longer than any of the tests.
const FOREVER: u64 = 100_000;

/// In message delays. It is longer than any timer after which a shard might stop counting on a replica.
pub const TEN_SECONDS: u64 = 10_000;

/// With this variable set, an old disk is written over the data of a machine that stays up, and so meets its seal.
const IN_PLACE: &str = "OLD_DISKS_IN_PLACE";

#[test]
fn the_tests_of_old_disks_also_pass_beneath_a_seal() -> TestResult {
    let modules = "absences duplicate_nodes handover initialization outdated_disks reboots seals tolerance";
    let mut tests = std::process::Command::new(std::env::current_exe()?);
    let output =
        tests.env(IN_PLACE, "1").args(modules.split(' ').map(|name| format!("{name}::"))).output()?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    Ok(())
}

/// One shard, whose replicas go by their letters.
pub struct Shard(pub TestCluster, &'static str);

impl Shard {
    /// It tolerates as many old disks as it can.
    pub fn new(replicas: u8) -> TestResult<Self> {
        Self::tolerating(replicas, replicas / 2)
    }

    pub fn tolerating(replicas: u8, rollback_tolerance: u8) -> TestResult<Self> {
        Ok(Self(
            TestCluster::new(Settings { replicas, rollback_tolerance, ..settings(1) })?,
            &"abcde"[..replicas.into()],
        ))
    }

    /// Three replicas with this active level.
    pub fn at(level: skein_data::Level) -> TestResult<Self> {
        Ok(Self(TestCluster::new(Settings { level, ..settings(1) })?, "abc"))
    }

    pub fn run(&mut self, delays: u64) -> TestResult {
        self.0.run(delays * DELAY_US)
    }

    /// Loses all that any of `from` sends to any of `to`, until the network heals.
    pub fn cut(&mut self, from: &str, to: &str) -> TestResult {
        for (from, to) in from.chars().flat_map(|from| to.chars().map(move |to| (from, to))) {
            self.0.world.cut(node(&format!("s0{from}"))?, node(&format!("s0{to}"))?, FOREVER * DELAY_US);
        }
        Ok(())
    }

    /// Leaves only the links within each of these groups.
    pub fn connect(&mut self, groups: &[&str]) -> TestResult {
        self.0.world.heal();
        for from in self.1.chars() {
            let is_near = |to| groups.iter().any(|group| group.contains(from) && group.contains(to));
            self.cut(&from.to_string(), &self.1.replace(is_near, ""))?;
        }
        Ok(())
    }

    pub fn restart(&mut self, name: &str, wiped: bool) -> TestResult {
        if wiped {
            self.0.world.truncate_log(node(name)?, 0)
        } else {
            self.0.world.crash(node(name)?, 0)
        }
        self.0.world.start(node(name)?);
        Ok(())
    }

    pub fn kill(&mut self, name: &str) -> TestResult {
        self.0.world.crash(node(name)?, 0);
        Ok(())
    }

    pub fn back_up(&self, name: &str) -> TestResult<Disk> {
        Ok(self.0.world.disk(node(name)?))
    }

    pub fn restart_from(&mut self, name: &str, disk: Disk) -> TestResult {
        let restore =
            if std::env::var_os(IN_PLACE).is_some() { World::restore_in_place } else { World::swap_disk };
        restore(&mut self.0.world, node(name)?, disk);
        self.0.world.start(node(name)?);
        Ok(())
    }

    /// Kills these replicas, and lets a long time pass.
    pub fn lose(&mut self, names: &[&str]) -> TestResult {
        names.iter().try_for_each(|name| self.kill(name))?;
        self.run(TEN_SECONDS)
    }

    pub fn status(&self, name: &str) -> TestResult<Status> {
        Ok(self.0.world.status(node(name)?).ok_or("it is down")?)
    }

    pub fn is_recovering(&self, name: &str) -> TestResult<bool> {
        Ok(self.status(name)?.role == Role::Recovering)
    }

    /// An operator states that no running replica is on a copy of its disk.
    pub fn confirm(&mut self) -> TestResult {
        self.0.world.confirm_not_restored(0);
        self.run(2_000)
    }

    /// The same, after checking that the shard refuses until then, and that `asker` names the `absent` replicas and the statement.
    pub fn confirm_without(&mut self, absent: &[&str], asker: &str) -> TestResult {
        self.run(TEN_SECONDS)?;
        let read = self.0.ask(asker, "get x0")?;
        self.run(2_000)?;
        ensure(matches!(self.0.world.reply(read), Some(Err(_))), self.0.world.reply(read))?;
        let waiting = self.status(asker)?.waiting.ok_or("it does not wait")?;
        let absent = absent.iter().map(|name| node(name)).collect::<TestResult<Vec<_>>>()?;
        ensure(waiting.confirmable() == absent, waiting)?;
        self.confirm()
    }

    /// Fails if `delegate` gets the read answered without the write. A refusal is fine.
    pub fn read_nothing_stale(&mut self, delegate: &str) -> TestResult {
        let read = self.0.ask(delegate, "get x0")?;
        self.run(1_000)?;
        if self.0.committed_after_us(read).is_ok() { self.read_the_write(delegate) } else { Ok(()) }
    }

    /// Commits a write, and returns the incarnation that its delegate put in its id.
    pub fn write(&mut self, delegate: &str) -> TestResult<u32> {
        let ticket = self.0.ask(delegate, "set x0 a")?;
        self.run(400)?;
        self.0.committed_after_us(ticket)?;
        let sent = format!("multicasts #{ticket} as {delegate}/");
        let id = self.0.lines.iter().find_map(|line| line.text.strip_prefix(&sent)).ok_or("never sent")?;
        Ok(id.split('/').next().unwrap_or_default().parse()?)
    }

    pub fn find_the_write(&mut self) -> TestResult {
        self.connect(&["abcde"])?;
        self.run(3_000)?;
        self.read_the_write("s0c")
    }

    pub fn read_the_write(&mut self, delegate: &str) -> TestResult {
        let read = self.0.ask(delegate, "get x0")?;
        self.run(400)?;
        match self.0.world.reply(read) {
            Some(Ok(Answer::Committed(found))) if found == &[(0, Output::String("a".into()))] => Ok(()),
            other => Err(format!("the write is lost: {other:?}").into()),
        }
    }
}
