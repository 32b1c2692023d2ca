//! A **mixed** run: a crowd sends a few rows of the command table in every form, around a sale that forces one path for contended scripts.
//!
//! Every unit also takes a number from a hot counter. So the order is known, and a sequential model must give the same replies, messages and
//! data. Afterwards a lone client sends every shape once more, and must be served.
//!
//! - `rows` has the templates, `plan` draws a seed's rows and circumstances, and `shapes` makes each `unit`'s shape of those.
//! - `crowd` has the clients' connections, and `audience` the subscribers.
//! - `replay` runs the units on the `model`, and `value` compares their replies. `data` fills and reads the keys.
//! - `pairs` counts what was crossed with what.

mod audience;
mod crowd;
mod data;
mod model;
mod pairs;
mod plan;
mod replay;
mod rows;
mod shapes;
mod unit;
mod value;

use std::collections::BTreeSet;
use std::rc::Rc;

use skein_data::{Database, Level, SlotMap, slot_of};
use skein_protocol::{NodeId, Settings};

use self::audience::Audience;
use self::crowd::Crowd;
use self::data::Command;
use self::model::Model;
use self::plan::{Plan, Sale, Weather};
use self::replay::Replay;
use self::shapes::{Aim, Drafter, Name};
use self::unit::{Form, Shape};
use self::value::{Expected, Leeway, Value};
use super::TICK_US;
use super::faults::{Faults, any_node};
use crate::check::Invariant::{Liveness, StrictSerializability, Tokens};
use crate::check::{CheckResult, ensure};
use crate::rng::Rng;
use crate::world::{Conditions, Paths, Topic, World};

const SECOND_US: u64 = 1_000_000;
const CLIENTS: usize = 12;

/// No client may wait longer for a reply.
const PATIENCE_US: u64 = 60 * SECOND_US;

/// By then all faults have ended, and nodes no longer expect a crowd.
const QUIET_US: u64 = 9 * SECOND_US;

/// For a while, so many clients send these shapes, each `depth` at a time.
struct Wave {
    shapes: Vec<Rc<Shape>>,
    clients: usize,
    depth: usize,
    units: usize,
    /// The hot shard is paused meanwhile, so that the other withdraws what can do without it.
    has_outage: bool,
}

pub(crate) struct Mix {
    rng: Rng,
    plan: Plan,
    waves: Vec<Wave>,
    /// Each row as a command that is alone.
    lone_shapes: Vec<Rc<Shape>>,
    names: BTreeSet<Name>,
    /// Those that the clients use, unless the weather is stormy.
    nodes: Vec<NodeId>,
    /// Each client's present line.
    lines: Vec<usize>,
    crowd: Crowd,
    audience: Audience,
    faults: Faults,
    model: Model,
}

impl Mix {
    pub fn draw(seed: u64) -> (World, Self) {
        let mut rng = Rng::new(seed);
        let mut settings = Settings::new(SlotMap::even(3), 3);
        settings.run_scripts = Some(skein_commands::script::rerun);
        settings.level = rng.pick(&[Level::DATABASES, Level::NEWEST, Level::NEWEST]);
        let (delay_us, miss_percent) = (rng.pick(&[2_000, 2_000, 5_000]), rng.pick(&[0, 0, 0, 20]));
        let conditions = Conditions {
            jitter_us: delay_us / 4,
            disk_us: 1_000,
            miss_percent,
            ..Conditions::exact(delay_us)
        };
        let plan = Plan::draw(seed, &settings.slots, &mut rng);
        let mut world = World::new(settings, conditions, 0, rng.any());
        world.paths = Some(Paths::default());
        let nodes = (0..rng.pick(&[1, 2, 4])).map(|_| any_node(&mut rng, &world)).collect();
        let (crowd, model) = (Crowd::new(plan.home), Model::new(plan.home));
        let (waves, lone_shapes, names, lines, audience, faults) = Default::default();
        let mut mix =
            Self { rng, plan, waves, lone_shapes, names, nodes, lines, crowd, audience, faults, model };
        mix.draw_waves();
        (world, mix)
    }

    fn draw_waves(&mut self) {
        let Self { rng, plan, names, waves, lone_shapes, .. } = self;
        let (&aimed, others) = plan.rows.split_last().expect("it has four");
        let mut wanted = Vec::from_iter(
            Form::ALL.iter().flat_map(|&form| others.iter().map(move |&row| (row, form, None))),
        );
        wanted.extend([Form::Alone, Form::Block, Form::ScriptInBlock].map(|form| (aimed, form, None)));
        for aim in [Aim::Hot, Aim::Watched, Aim::Blind] {
            wanted.extend([Form::Script, Form::BesideScript].map(|form| (aimed, form, Some(aim))));
        }
        wanted.push((aimed, Form::Script, Some(Aim::Outbox)));
        wanted.push((aimed, Form::ScriptInBlock, Some(Aim::Hot)));
        if plan.sale == Sale::SoldOut {
            wanted.extend(plan.rows.repeat(2).into_iter().map(|row| (row, Form::Script, Some(Aim::Hot))));
        }
        let mut draw = |(row, form, aim), rng: &mut Rng| {
            let draw = |train| Drafter::new(plan, (train, aim), names, rng).draw(row, form).map(Rc::new);
            Vec::from_iter((0..plan.trains()).filter_map(draw))
        };
        lone_shapes.extend(wanted.extract_if(.., |it| it.1 == Form::Alone).flat_map(|it| draw(it, rng)));
        while !wanted.is_empty() {
            let next = wanted.swap_remove(rng.index(wanted.len()));
            let (mut shapes, is_mixed) = (draw(next, rng), next.2.is_none());
            if shapes.is_empty() {
                continue;
            }
            if is_mixed && !waves.is_empty() && rng.percent(40) {
                shapes.push(waves[rng.index(waves.len())].shapes[0].clone());
            }
            if is_mixed && plan.allows_lone_commands() && rng.percent(40) {
                shapes.push(lone_shapes[rng.index(lone_shapes.len())].clone());
            }
            let is_tidy = (next.1, next.2) == (Form::Script, Some(Aim::Hot));
            let (clients, depth, units) = match plan.sale {
                Sale::Share if matches!(next.2, Some(Aim::Hot | Aim::Blind)) => (2, 36, 144),
                Sale::Share => (2, 36, 72),
                Sale::SoldOut if is_tidy => (4, 5, 80),
                Sale::SoldOut => (2, rng.pick(&[6, 12]), 48),
                Sale::Turn => rng.pick(&[(6, 1, 24), (3, 4, 36)]),
                Sale::JointBatch => (CLIENTS, 1, 36),
                _ => rng.pick(&[(CLIENTS, 1, 48), (6, 1, 36), (6, 1, 36), (3, 4, 36)]),
            };
            waves.push(Wave {
                shapes,
                clients,
                depth,
                units,
                has_outage: is_tidy && plan.sale == Sale::SoldOut,
            });
        }
    }

    pub fn play(mut self, world: &mut World) -> CheckResult {
        world.trace(self.nodes[0], Topic::Client, || format!("{:?}", self.plan));
        self.wait(world, SECOND_US)?;
        self.prepare(world)?;
        for wave in std::mem::take(&mut self.waves) {
            self.run_wave(world, &wave)?;
            self.waves.push(wave);
        }
        self.wait(world, QUIET_US)?;
        let line = self.crowd.connect(world, any_node(&mut self.rng, world));
        self.replay(world, line)?;
        self.compare_data(world, line)?;
        self.ask_outcomes(world, line)?;
        self.serve_alone(world, line)?;
        self.wait(world, SECOND_US)?;
        self.compare_data(world, line)?;
        self.audience.check(&self.crowd, &self.model.messages, self.plan.weather == Weather::Calm)?;
        pairs::count(world, self.crowd.units())
    }

    fn wait(&mut self, world: &mut World, for_us: u64) -> CheckResult {
        for _ in 0..for_us.div_ceil(TICK_US) {
            self.faults.restart_due(world);
            self.crowd.sessions.run(world, TICK_US)?;
        }
        self.crowd.collect(world);
        Ok(())
    }

    fn prepare(&mut self, world: &mut World) -> CheckResult {
        let Self { names, plan, rng, .. } = self;
        let fills = names.iter().flat_map(|name| data::fill(name, CLIENTS, plan.has_lifetimes, rng));
        let fills = Vec::from_iter(fills.map(|command| (command, Leeway::None)));
        let line = self.crowd.connect(world, self.nodes[0]);
        self.compare(world, line, &fills)?;
        let channels =
            self.names.iter().filter(|it| it.2 == 'C').flat_map(|it| data::spellings(&it.1, CLIENTS));
        self.audience = Audience::gather(&channels.collect(), &mut self.crowd, world, &mut self.rng);
        self.model.audience = self.audience.counts().filter(|_| self.plan.weather == Weather::Calm);
        self.lines =
            (0..CLIENTS).map(|at| self.crowd.connect(world, self.nodes[at % self.nodes.len()])).collect();
        while (0..self.crowd.lines.len()).any(|line| self.crowd.is_waiting(line)) {
            self.wait(world, TICK_US)?;
        }
        // Blocked readers change what a leader may lend, and what it keeps of a trim.
        for (database, stream, _) in
            self.names.iter().filter(|it| matches!(it.2, 'X' | 'Y') && !it.1.contains('<'))
        {
            let line = self.crowd.connect(world, any_node(&mut self.rng, world));
            self.crowd.say(line, &["SELECT", &database.to_string()]);
            (0..40).for_each(|_| self.crowd.say(line, &["XREAD", "BLOCK", "200", "STREAMS", stream, "$"]));
        }
        Ok(())
    }

    fn run_wave(&mut self, world: &mut World, wave: &Wave) -> CheckResult {
        world.paths.iter_mut().for_each(|paths| paths.has_pipelines = wave.depth > 1);
        let has_fault = wave.has_outage || (self.plan.weather != Weather::Calm && self.rng.percent(30));
        let mut fault = has_fault.then(|| (self.rng.index(wave.units), self.rng.index(15)));
        let mut sent = 0;
        while sent < wave.units || self.lines.iter().any(|&line| self.crowd.is_waiting(line)) {
            for client in 0..wave.clients {
                if self.crowd.has_ended(self.lines[client]) {
                    ensure!(
                        self.plan.weather == Weather::Stormy,
                        Liveness,
                        "client {client} is disconnected"
                    );
                    self.lines[client] = self.crowd.connect(world, any_node(&mut self.rng, world));
                }
                if sent < wave.units && !self.crowd.is_waiting(self.lines[client]) {
                    for _ in 0..wave.depth {
                        let shape = &wave.shapes[self.rng.index(wave.shapes.len())];
                        self.crowd.send(world, (self.lines[client], client), shape, wave.depth > 1);
                    }
                    sent += wave.depth;
                }
            }
            // It strikes some ticks after a unit is sent.
            match &mut fault {
                Some((unit, 0)) if *unit < sent => {
                    fault = None;
                    self.inject(world, wave.has_outage);
                }
                Some((unit, ticks)) if *unit < sent => *ticks -= 1,
                _ => {}
            }
            if self.rng.percent(2) {
                self.audience.let_guest_come_or_go(&mut self.crowd);
            }
            self.tick(world)?;
        }
        Ok(())
    }

    fn tick(&mut self, world: &mut World) -> CheckResult {
        world.checkers.lifetimes.oldest_sent_us = self.crowd.oldest_awaited().map(|unit| unit.sent_us);
        self.wait(world, TICK_US)?;
        if let Some(unit) = self.crowd.oldest_awaited() {
            ensure!(
                world.now_us() < unit.sent_us + PATIENCE_US,
                Liveness,
                "{}",
                unit.describe(self.plan.home)
            );
        }
        Ok(())
    }

    /// Most faults strike at the shards of the sale.
    fn inject(&mut self, world: &mut World, is_outage: bool) {
        let Self { rng, plan, faults, .. } = self;
        let step = if is_outage { 0 } else { rng.pick(&[0, 0, 0, 1, 1, 2]) };
        let own_slot = Database::ALL[usize::from(plan.home)].slot().filter(|_| step == 0);
        let slot = own_slot.unwrap_or(slot_of(plan.tags[step].as_bytes()));
        match (plan.weather, rng.index(6)) {
            _ if is_outage => {
                let shard = world.latest_map().owner(slot);
                world.replicas_of(shard).for_each(|node| world.pause(node, 600_000));
            }
            (Weather::Stormy, 0) => faults.inject(rng, world),
            (Weather::Stormy, 1) => faults.inject_outage(rng, world),
            (Weather::Stormy, _) => faults.inject_at_slot(slot, &[], rng, world),
            _ => faults.inject_at_slot(slot, &self.nodes, rng, world),
        }
    }

    /// Sends commands that are no units, and returns their replies.
    fn ask(&mut self, world: &mut World, line: usize, commands: &[&Command]) -> CheckResult<Vec<Value>> {
        let (first, until_us) = (self.crowd.sent(line), world.now_us() + PATIENCE_US);
        commands.iter().for_each(|words| self.crowd.say(line, words));
        self.crowd.say(line, &["SELECT", &self.plan.home.to_string()]);
        while self.crowd.is_waiting(line) && world.now_us() < until_us {
            self.tick(world)?;
        }
        let replies = Vec::from_iter(self.crowd.replies(line).skip(first).take(commands.len()));
        ensure!(replies.len() == commands.len(), Liveness, "{:?} gets no reply", commands[replies.len()]);
        Ok(replies)
    }

    /// Sends such commands to the model too.
    fn compare(&mut self, world: &mut World, line: usize, commands: &[(Command, Leeway)]) -> CheckResult {
        let replies = self.ask(world, line, &Vec::from_iter(commands.iter().map(|it| &it.0)))?;
        for ((words, leeway), told) in commands.iter().zip(replies) {
            let expected = Expected::One(self.model.ask(words), *leeway);
            ensure!(
                expected.allows(&told),
                StrictSerializability,
                "{words:?} gets {told:?}, but in the model {expected:?}"
            );
        }
        self.model.select(self.plan.home);
        Ok(())
    }

    fn compare_data(&mut self, world: &mut World, line: usize) -> CheckResult {
        self.model.let_time_pass();
        let reads = Vec::from_iter((0..3).flat_map(|database| data::read_all(&mut self.model, database)));
        self.compare(world, line, &reads)
    }

    fn replay(&mut self, world: &mut World, line: usize) -> CheckResult {
        for train in 0..self.plan.trains() {
            let read = self
                .plan
                .ledger(train)
                .map(|ledger| ["LRANGE", &ledger, "0", "-1"].map(String::from).to_vec());
            let ledger = self.ask(world, line, &Vec::from_iter(&read))?.pop();
            let connections = Vec::from_iter(self.crowd.lines.iter().map(|line| {
                let units = line.units.iter().map(|&number| self.crowd.unit(number));
                Vec::from_iter(units.filter(|unit| unit.shape.train == train))
            }));
            Replay::new(&mut self.model, self.plan.home, &self.plan.counter(train))
                .run(&connections, ledger.as_ref().map(Value::items))?;
        }
        Ok(())
    }

    /// A token that has committed must give the first reply again, and no other may have committed.
    fn ask_outcomes(&mut self, world: &mut World, line: usize) -> CheckResult {
        let answered = self.crowd.units().iter().filter(|unit| unit.reply.is_some() && self.rng.percent(10));
        let asked = Vec::from_iter(answered.filter_map(|unit| Some((unit.number, unit.outcome()?))));
        let replies = self.ask(world, line, &Vec::from_iter(asked.iter().map(|it| &it.1)))?;
        for (unit, outcome) in asked.iter().map(|it| self.crowd.unit(it.0)).zip(replies) {
            let is_right = match (outcome.items(), &unit.reply) {
                ([word, again], Some(first @ Value::Array(_))) => {
                    word.text() == "COMMITTED" && again == first
                }
                ([word, ..], Some(Value::Nil | Value::Error(_))) => word.text() == "ABORTED",
                _ => false,
            };
            ensure!(is_right, Tokens, "{}, but its outcome is {outcome:?}", unit.describe(self.plan.home));
        }
        Ok(())
    }

    /// The client sends each shape and waits for its reply. It then sends each twice in one piece.
    fn serve_alone(&mut self, world: &mut World, line: usize) -> CheckResult {
        let of_waves = self.waves.iter().map(|wave| &wave.shapes[0]);
        for shape in Vec::from_iter(self.lone_shapes.iter().chain(of_waves).cloned()) {
            for depth in [1, 2] {
                world.paths.iter_mut().for_each(|paths| paths.has_pipelines = true);
                let numbers =
                    Vec::from_iter((0..depth).map(|_| self.crowd.send(world, (line, 0), &shape, depth > 1)));
                while self.crowd.is_waiting(line) {
                    self.tick(world)?;
                }
                for unit in numbers.into_iter().map(|number| self.crowd.unit(number)) {
                    let is_served = unit.reply.is_some() && !unit.is_refused();
                    ensure!(is_served, Liveness, "alone, {}", unit.describe(self.plan.home));
                    replay::run_next(&mut self.model, unit, self.plan.home)?;
                }
            }
        }
        Ok(())
    }
}
