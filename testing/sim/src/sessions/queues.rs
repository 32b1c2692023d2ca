//! A queue run: workers block on lists, on a stream and in its consumer group, and leave, while nodes fail and slots move.
//!
//! Each job is a number of its own. It is pushed to a list and added to the stream in one transaction.

use std::collections::BTreeSet;

use skein_data::slot_of;
use skein_frontend::MAX_AGE_US;
use skein_protocol::MoveOrder;

use super::faults::{Faults, any_node, draw_world};
use super::{Connection, Leaving, Reply, Sessions};
use crate::check::Invariant::{AbandonedWrites, DefiniteOutcomes, Liveness, StrictSerializability};
use crate::check::{CheckResult, Violation, ensure};
use crate::rng::Rng;
use crate::world::World;

const STEP_US: u64 = 40_000;
const STEPS: usize = 250;

/// By then every fault has ended, and every command that waits has been tried again.
const SETTLING_STEPS: usize = 400;

const LISTS: [&str; 3] = ["a", "b", "c"];
const WORKERS: usize = 12;

struct Worker {
    connection: Connection,
    commands: usize,
    /// Those of its last command. It has none if it reads the stream.
    lists: Vec<&'static str>,
    reads_stream: bool,
    /// It reads the stream as a consumer of its group.
    is_consumer: bool,
    left_us: Option<u64>,
}

pub(crate) struct Queues {
    rng: Rng,
    sessions: Sessions,
    faults: Faults,
    fault_percent: u64,
    workers: Vec<Worker>,
    /// When each job was sent.
    sent_us: Vec<u64>,
}

fn jobs_in(text: &str) -> impl Iterator<Item = usize> {
    text.split(' ').filter_map(|word| word.strip_prefix("job")?.parse().ok())
}

fn last_id(replies: &[Reply]) -> &str {
    let is_id = |word: &&str| word.split_once('-').is_some_and(|(ms, _)| ms.parse::<u64>().is_ok());
    replies.iter().flat_map(|reply| reply.text.split(' ')).rfind(is_id).unwrap_or("0")
}

impl Queues {
    pub fn draw(seed: u64) -> (World, Self) {
        let mut rng = Rng::new(seed);
        let (world, fault_percent) = (draw_world(&mut rng), rng.pick(&[0, 1, 2, 3]));
        let (sessions, faults, workers, sent_us) = Default::default();
        (world, Self { rng, sessions, faults, fault_percent, workers, sent_us })
    }

    pub fn play(mut self, world: &mut World) -> CheckResult {
        self.sessions.run(world, 1_000_000)?;
        self.read(world, "EVAL return{redis.call(unpack(ARGV))} 0 XGROUP CREATE log g 0 MKSTREAM")?;
        let (job_percent, move_percent) = (self.rng.pick(&[5, 20, 60]), self.rng.pick(&[0, 3]));
        for step in 0..STEPS + SETTLING_STEPS {
            let is_lively = step < STEPS;
            if is_lively && self.rng.percent(self.fault_percent) {
                self.faults.inject(&mut self.rng, world);
            }
            if is_lively && self.rng.percent(move_percent) {
                self.move_a_key(world);
            }
            while is_lively && self.rng.percent(job_percent) {
                self.add_job(world);
            }
            self.run_workers(world, is_lively);
            self.faults.restart_due(world);
            self.sessions.run(world, STEP_US)?;
        }
        self.audit(world)
    }

    fn move_a_key(&mut self, world: &mut World) {
        let key = self.rng.pick(&["a", "b", "c", "log"]).as_bytes();
        let (asked, to) = (any_node(&mut self.rng, world), any_node(&mut self.rng, world).shard);
        if let Some(leader) = world.leader(world.slot_map(asked).shard_of(key)) {
            world.move_slots(
                leader,
                MoveOrder { first: slot_of(key), last: slot_of(key), to, bytes_per_s: 1 << 30 },
            );
        }
    }

    fn send_anew(&mut self, world: &World, input: &str) -> Connection {
        let connection = self.sessions.connect(world, any_node(&mut self.rng, world));
        self.sessions.send(connection, input);
        connection
    }

    fn add_job(&mut self, world: &mut World) {
        let (list, job) = (self.rng.pick(&LISTS), self.sent_us.len());
        self.sent_us.push(world.now_us());
        self.send_anew(
            world,
            &format!("MULTI\r\nRPUSH {list} job{job}\r\nXADD log * f job{job}\r\nEXEC\r\n"),
        );
    }

    fn is_present(&self, worker: &Worker) -> bool {
        worker.left_us.is_none() && !self.sessions.has_ended(worker.connection)
    }

    fn is_waiting(&self, worker: &Worker) -> bool {
        self.sessions.replies(worker.connection).len() < worker.commands
    }

    fn run_workers(&mut self, world: &mut World, is_lively: bool) {
        let present =
            Vec::from_iter((0..self.workers.len()).filter(|&at| self.is_present(&self.workers[at])));
        if present.len() < WORKERS && is_lively {
            let (connection, reads_stream) = (self.send_anew(world, ""), self.rng.percent(45));
            let is_consumer = reads_stream && self.rng.percent(70);
            self.workers.push(Worker {
                connection,
                commands: 0,
                lists: Vec::new(),
                reads_stream,
                is_consumer,
                left_us: None,
            });
        }
        for at in present {
            if !self.is_waiting(&self.workers[at]) {
                let timeout_ms = if is_lively { self.rng.pick(&[0, 0, 10, 300]) } else { 0 };
                self.send_command(at, timeout_ms);
            } else if is_lively && self.rng.percent(1) {
                // It goes on reading, so that whatever it still takes is seen.
                let leaving = self.rng.pick(&[Leaving::HalfCloses, Leaving::ClosesTls]);
                self.sessions.leave(self.workers[at].connection, leaving);
                self.workers[at].left_us = Some(world.now_us());
            }
        }
    }

    fn send_command(&mut self, at: usize, timeout_ms: u32) {
        let (worker, seconds) = (&mut self.workers[at], f64::from(timeout_ms) / 1e3);
        let (first, second) = (self.rng.pick(&LISTS), self.rng.pick(&LISTS));
        let after = last_id(self.sessions.replies(worker.connection));
        let (command, lists) = match self.rng.index(4) {
            count if worker.is_consumer => {
                (format!("XREADGROUP GROUP g c{at} COUNT {count} BLOCK {timeout_ms} STREAMS log >"), vec![])
            }
            _ if worker.reads_stream => (format!("XREAD BLOCK {timeout_ms} STREAMS log {after}"), vec![]),
            0 => (format!("BLPOP {first} {seconds}"), vec![first]),
            1 => (format!("BRPOP {first} {second} {seconds}"), vec![first, second]),
            2 => (format!("BLMPOP {seconds} 2 {first} {second} LEFT"), vec![first, second]),
            _ => (format!("BLMOVE {first} taken LEFT RIGHT {seconds}"), vec![first]),
        };
        self.sessions.send(worker.connection, &(command + "\r\n"));
        (worker.commands, worker.lists) = (worker.commands + 1, lists);
    }

    fn read(&mut self, world: &mut World, command: &str) -> CheckResult<Vec<usize>> {
        let connection = self.send_anew(world, &format!("{command}\r\n"));
        self.sessions.run(world, 1_000_000)?;
        match self.sessions.replies(connection) {
            [Reply { text, .. }] if text.starts_with('*') => Ok(jobs_in(text).collect()),
            other => Err(Violation { invariant: Liveness, evidence: format!("{command} gets {other:?}") }),
        }
    }

    fn jobs_of(&self, worker: &Worker) -> Vec<usize> {
        self.sessions.replies(worker.connection).iter().flat_map(|reply| jobs_in(&reply.text)).collect()
    }

    /// Nobody acknowledges anything, so each job stays pending with the consumer that has got it, or has lost its last reply.
    fn audit_group(&mut self, world: &mut World, log: &[usize]) -> CheckResult {
        let (mut given, mut is_awaited) = (Vec::new(), false);
        for at in 0..self.workers.len() {
            if self.workers[at].is_consumer {
                let pending = self.read(world, &format!("XREADGROUP GROUP g c{at} STREAMS log 0"))?;
                let (seen, is_present) =
                    (self.jobs_of(&self.workers[at]), self.is_present(&self.workers[at]));
                let is_right = if is_present { pending == seen } else { pending.starts_with(&seen) };
                ensure!(
                    is_right,
                    StrictSerializability,
                    "c{at} has got {seen:?}, and {pending:?} are pending"
                );
                is_awaited |= is_present;
                given.extend(pending);
            }
        }
        let is_once = log
            .get(..given.len())
            .is_some_and(|first| BTreeSet::from_iter(first) == BTreeSet::from_iter(&given));
        ensure!(is_once, StrictSerializability, "the group has given {given:?} of {log:?}");
        ensure!(
            given.len() == log.len() || !is_awaited,
            Liveness,
            "a consumer waits while there are new entries"
        );
        Ok(())
    }

    fn audit(&mut self, world: &mut World) -> CheckResult {
        let log = self.read(world, "XRANGE log - +")?;
        self.audit_group(world, &log)?;
        let mut found = Vec::new();
        for list in LISTS {
            let left = self.read(world, &format!("LRANGE {list} 0 -1"))?;
            let is_stuck =
                |it: &&Worker| self.is_present(it) && self.is_waiting(it) && it.lists.contains(&list);
            let stuck = self.workers.iter().find(is_stuck).map(|worker| worker.connection);
            ensure!(
                left.is_empty() || stuck.is_none(),
                Liveness,
                "{stuck:?} waits while {list} has {left:?}"
            );
            found.extend(left);
        }
        for worker @ Worker { connection, .. } in self.workers.iter().filter(|worker| !worker.is_consumer) {
            let jobs = self.jobs_of(worker);
            if worker.reads_stream {
                ensure!(
                    log.starts_with(&jobs),
                    StrictSerializability,
                    "{connection:?} reads {jobs:?} of {log:?}"
                );
                ensure!(jobs == log || !self.is_present(worker), Liveness, "{connection:?} has not read all");
                continue;
            }
            // An attempt that was on its way at the close may still take something.
            let grace_us = if self.fault_percent == 0 { MAX_AGE_US / 4 } else { MAX_AGE_US };
            let late = jobs
                .iter()
                .find(|&&job| worker.left_us.is_some_and(|at_us| self.sent_us[job] > at_us + grace_us));
            ensure!(late.is_none(), AbandonedWrites, "{connection:?} takes {late:?} after it has left");
            found.extend(jobs);
        }
        let mut missing = BTreeSet::from_iter(log);
        let surplus = found.iter().find(|job| !missing.remove(job));
        ensure!(surplus.is_none(), StrictSerializability, "{surplus:?} is given twice, or was never added");
        let has_lost_reply = |it: &&Worker| self.is_waiting(it) && self.sessions.has_ended(it.connection);
        let lost_replies =
            if self.fault_percent == 0 { 0 } else { self.workers.iter().filter(has_lost_reply).count() };
        ensure!(
            missing.len() <= lost_replies,
            DefiniteOutcomes,
            "{missing:?} are lost, with {lost_replies} replies"
        );
        Ok(())
    }
}
