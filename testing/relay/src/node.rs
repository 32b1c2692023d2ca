//! A node's event loop, which joins a server or a generator to its links, its log and the clock.

use std::mem::replace;
use std::net::TcpListener;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use crate::connect;
use crate::coordinator::Coordinator;
use crate::generator::Generator;
use crate::links::{Links, Received};
use crate::log::Log;
use crate::message::{Message, ToCoordinator};
use crate::meter::Reading;
use crate::plan::{BUSIEST_SHARD, Plan, Variant, micros};
use crate::record::{Record, Role};
use crate::server::{Context, Server};

enum Job<'a> {
    Server(Server<'a>, Log),
    Generator(Generator<'a>),
}

/// Each phase ends at the node's deadline at the latest.
enum Phase {
    AwaitingStart,
    /// In a slice, with what the machine had used at its beginning.
    Running(Reading),
    /// Past the last slice. A generator awaits its last answers.
    Draining,
    AwaitingOthers,
    /// Every booking is answered. A server awaits the last messages of other shards.
    Settling,
    Reported,
}

pub struct Node<'a> {
    plan: &'a Plan,
    me: usize,
    patience: Duration,
    links: Links,
    job: Job<'a>,
    cx: Context,
    /// Only the last node's gets messages.
    coordinator: Coordinator,
    phase: Phase,
    deadline: Instant,
    started: Instant,
    slice: usize,
}

impl<'a> Node<'a> {
    /// Returns once this node has a link to every other, and has been idle for as long as the plan says.
    pub fn join(
        plan: &'a Plan,
        me: usize,
        hosts: &[String],
        listener: TcpListener,
        dir: &Path,
        patience: Duration,
    ) -> Result<Self> {
        let mut links = Links::new()?;
        let job = match plan.layout.shard_of(me) {
            Some(_) => Job::Server(Server::new(plan, me, Instant::now()), Log::start(dir, links.waker()?)?),
            None => Job::Generator(Generator::new(plan, me)),
        };
        links.adopt(connect::to_all(me, hosts, &listener, plan.fingerprint(), Instant::now() + patience)?)?;
        thread::sleep(plan.idle);
        let (cx, coordinator) = (Context::new(plan), Coordinator::new(plan.layout.nodes));
        let (phase, started) = (Phase::AwaitingStart, Instant::now());
        let deadline = started + patience;
        Ok(Self { plan, me, patience, links, job, cx, coordinator, phase, deadline, started, slice: 0 })
    }

    /// Runs the plan. The last node returns the records of all.
    pub fn run(mut self) -> Result<Option<Vec<Record>>> {
        self.tell_coordinator(ToCoordinator::Linked);
        let mut now = Instant::now();
        loop {
            self.advance_phase(now)?;
            let wake = self.end_turn(now)?;
            let nap = match self.job {
                Job::Server(..) => self.variant().server_nap_us,
                Job::Generator(_) => self.variant().generator_nap_us,
            };
            thread::sleep(micros(nap).saturating_sub(now.elapsed()));
            let received = self.links.wait(wake.map_or(self.deadline, |wake| wake.min(self.deadline)))?;
            now = Instant::now();
            for message in received {
                if let Some(records) = self.handle(message, now)? {
                    return Ok(Some(records));
                }
            }
            while let Job::Server(server, log) = &mut self.job
                && let Some(saves) = log.next_synced()?
            {
                server.saved(&saves, now, &mut self.cx);
            }
            if let Some(peer) = self.links.lost {
                // The coordinator leaves first, when it has every record, and that ends the others.
                let is_over =
                    matches!(self.phase, Phase::Reported) && self.me != self.plan.layout.coordinator();
                ensure!(is_over, "node {} lost its link to node {peer}", self.me);
                return Ok(None);
            }
        }
    }

    fn variant(&self) -> &'a Variant {
        &self.plan.variants[self.plan.schedule[self.slice]]
    }

    fn tell_coordinator(&mut self, message: ToCoordinator) {
        self.cx.out.0.push((self.plan.layout.coordinator(), Message::Coordinator(message)));
    }

    fn handle(&mut self, received: Received, now: Instant) -> Result<Option<Vec<Record>>> {
        let Received { from, term, message } = received;
        if let Some(shard) = self.plan.layout.shard_of(from) {
            self.cx.leaders.learn(shard, term);
        }
        match (message, &mut self.job) {
            (Message::Coordinator(message), _) => {
                return Ok(self.coordinator.handle(from, message, &mut self.cx.out));
            }
            // What is left after a node has given up no longer counts.
            _ if matches!(self.phase, Phase::Reported) => {}
            (Message::Server(message), Job::Server(server, _)) => {
                server.handle(from, message, now, &mut self.cx);
            }
            (Message::Generator(message), Job::Generator(generator)) => {
                generator.handle(from, message, now - self.started, &mut self.cx);
            }
            (Message::Start, _) => {
                self.phase = Phase::Running(Reading::take(self.links.packets)?);
                (self.started, self.deadline) = (now, now + self.plan.slice);
            }
            (Message::SendRecord, _) => (self.phase, self.deadline) = (Phase::Settling, now + self.patience),
            (message, _) => bail!("node {from} sent {message:?} to the wrong kind of node"),
        }
        Ok(None)
    }

    fn advance_phase(&mut self, now: Instant) -> Result<()> {
        let is_late = now >= self.deadline;
        if is_late && let Phase::Running(before) = &self.phase {
            let reading = Reading::take(self.links.packets)?;
            let usage = reading.since(before, self.role());
            self.cx.record.variants[self.plan.schedule[self.slice]].usage.push(usage);
            if self.slice + 1 < self.plan.schedule.len() {
                self.slice += 1;
                self.phase = Phase::Running(reading);
                self.deadline = self.started + self.plan.start_of(self.slice + 1);
                return Ok(());
            }
            (self.phase, self.deadline) = (Phase::Draining, now + self.patience);
            return self.advance_phase(now);
        }
        match (&self.phase, &mut self.job) {
            (Phase::Draining, job) => {
                if let Job::Generator(generator) = job {
                    if !generator.is_finished() && !is_late {
                        return Ok(());
                    }
                    self.cx.record.unfinished = generator.give_up(&mut self.cx.record);
                }
                self.tell_coordinator(ToCoordinator::Finished);
                // The others may use all of their own patience first.
                (self.phase, self.deadline) = (Phase::AwaitingOthers, now + 2 * self.patience);
            }
            (Phase::Settling, job) => {
                if let Job::Server(server, _) = job {
                    if server.unfinished() > 0 && !is_late {
                        return Ok(());
                    }
                    self.cx.record.unfinished = server.unfinished();
                }
                let record = replace(&mut self.cx.record, Record::new(self.plan.variants.len()));
                self.tell_coordinator(ToCoordinator::Record(Box::new(record)));
                (self.phase, self.deadline) = (Phase::Reported, now + 2 * self.patience);
            }
            _ => ensure!(!is_late, "node {} has waited for the others for longer than --patience", self.me),
        }
        Ok(())
    }

    /// Lets the job do what is due, and sends all that the turn has made. Returns when the job wants its next.
    fn end_turn(&mut self, now: Instant) -> Result<Option<Instant>> {
        let (variant, cx) = (self.variant(), &mut self.cx);
        let wake = match &mut self.job {
            Job::Server(server, log) => {
                let wake = server.end_turn(variant, now, cx);
                cx.saves.drain(..).try_for_each(|save| log.request(save))?;
                wake
            }
            Job::Generator(_) if matches!(self.phase, Phase::AwaitingStart) => None,
            Job::Generator(generator) => {
                generator.end_turn(variant, now - self.started, cx).map(|due| self.started + due)
            }
        };
        let term = self.plan.layout.shard_of(self.me).map(|shard| cx.leaders.term(shard)).unwrap_or_default();
        for (to, message) in cx.out.0.drain(..) {
            self.links.send(to, term, message)?;
        }
        self.links.flush();
        Ok(wake)
    }

    fn role(&self) -> Role {
        match self.plan.layout.shard_of(self.me) {
            None => Role::Generator,
            Some(shard) if self.cx.leaders.of(shard, self.variant().leaders) != self.me => Role::Follower,
            Some(BUSIEST_SHARD) => Role::BusiestLeader,
            Some(_) => Role::Leader,
        }
    }
}
