//! Draws the shapes of units: a row in some form, around the seed's sale.

use std::collections::BTreeSet;

use super::plan::{Place, Plan, Sale};
use super::rows::{Row, Template};
use super::unit::{Call, Form, Item, Shape, Use, When};
use super::value::Leeway;
use crate::rng::Rng;

/// The string `z`, as Redis dumps it.
const DUMPED: &str = "\x00\x01z\x09\x00\u{e5}\u{90}\u{c0}\x57\u{e9}\u{ea}\x56\u{a2}";

/// It is in the names of an [aimed](Aim) shape's keys.
pub(super) const AIMED: &str = ":aimed";

/// No run lasts this long.
const RUN_S: i64 = 1_000;

/// A key or channel that some shape uses, with its database and the letter of its type.
pub(super) type Name = (u8, String, char);

/// Draws one shape.
pub(super) struct Drafter<'a> {
    plan: &'a Plan,
    rng: &'a mut Rng,
    names: &'a mut BTreeSet<Name>,
    shape: Shape,
    /// How often a key is away from the hot shard, how often all clients share one, and how often a script drops a reply.
    stray_percent: u64,
    shared_percent: u64,
    dropping_percent: u64,
    aim: Option<Aim>,
    /// Its lifetimes are short.
    is_mortal: bool,
    /// It may read a TTL only once, since a second could be on another shard's clock.
    reads_ttl: bool,
    /// The keys of its rows.
    keys: Vec<(String, char)>,
}

/// Where a call is made.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Site {
    Alone,
    Block,
    /// In a script that has yet to take its number, or has.
    EarlyInScript,
    Script,
}

/// Where a row must be to take the sale's path. Such a shape has no other row, and its keys are apart from the others, with the right types
/// and without lifetimes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Aim {
    /// On the hot shard. In a script, it stands between a blind write and a read.
    Hot,
    /// Where the sale goes, on a key that all clients read.
    Watched,
    /// There too, on a key of the client's own, with its reply dropped.
    Blind,
    /// The same, on a key that all clients write.
    Outbox,
}

/// Whether a row can have this form. Under a token it may yet be left out.
pub(super) fn allows(template: Template, form: Form) -> bool {
    match form {
        Form::Alone => !template.has('B'),
        Form::Block | Form::BesideScript => !template.has('A') && !template.has('K'),
        Form::Script | Form::ScriptInBlock => !template.has('A'),
    }
}

impl<'a> Drafter<'a> {
    pub fn new(
        plan: &'a Plan,
        (train, aim): (usize, Option<Aim>),
        names: &'a mut BTreeSet<Name>,
        rng: &'a mut Rng,
    ) -> Self {
        let strays: &[u64] = match plan.sale {
            Sale::OneShard => &[0, 0, 0, 50],
            Sale::SoldOut | Sale::Share => &[0, 0, 50, 90],
            _ => &[0, 50, 90, 90],
        };
        let (stray_percent, shared_percent, dropping_percent) = match aim {
            None => (rng.pick(strays), rng.pick(&[0, 30, 80]), rng.pick(&[10, 50, 90])),
            Some(Aim::Hot) => (0, 50, 30),
            Some(Aim::Watched) => (100, 100, 0),
            Some(Aim::Blind) => (100, 0, 100),
            Some(Aim::Outbox) => (100, 100, 100),
        };
        let is_slow = plan.sale == Sale::Turn && aim == Some(Aim::Outbox);
        let shape = Shape { train, is_slow, ..Shape::default() };
        let (is_mortal, reads_ttl, keys) = (plan.is_mortal && aim.is_none(), false, Vec::new());
        Self {
            plan,
            rng,
            names,
            shape,
            stray_percent,
            shared_percent,
            dropping_percent,
            aim,
            is_mortal,
            reads_ttl,
            keys,
        }
    }

    /// `None` if the row cannot have this form.
    pub fn draw(mut self, row: Row, form: Form) -> Option<Shape> {
        let template = self.template(row, form)?;
        self.shape.row = Some((row.0, form));
        if form == Form::Alone {
            self.is_mortal = false;
            let (database, call) = self.call(template, Site::Alone, true);
            self.shape.elsewhere = (database != self.plan.home).then_some(database);
            self.shape.items.push(Item::Command(call));
            return Some(self.shape);
        }
        self.shape.is_block = form != Form::Script;
        if self.shape.is_block {
            let keeps_database =
                row.0 != "flushdb" || self.plan.flushed_by(self.shape.train) == self.plan.home;
            let wants_token = self.rng.percent(50) || (form == Form::ScriptInBlock && self.aim.is_none());
            let has_token =
                wants_token && keeps_database && !(template.has('N') && form != Form::ScriptInBlock);
            self.shape.token = has_token.then(|| self.place(None).1.to_string());
            let watches = match self.plan.sale {
                Sale::Turn => self.rng.percent(40),
                _ => self.aim.is_none() && self.rng.percent(10),
            };
            self.shape.watched = watches.then(|| format!("{}unwritten", self.place(None).1));
            let has_condition = self.aim.is_none() && self.rng.percent(15);
            self.shape.absent = has_condition.then(|| format!("{}unwritten", self.place(None).1));
        }
        let (mut inside, mut beside) = (Vec::new(), Vec::new());
        if matches!(form, Form::Script | Form::ScriptInBlock) { &mut inside } else { &mut beside }
            .push(template);
        for row in self.other_rows() {
            let is_inside = form == Form::Script || (form != Form::Block && self.rng.percent(70));

            let other = self.template(row, if is_inside { Form::Script } else { Form::Block });
            let list = if is_inside { &mut inside } else { &mut beside };
            list.extend(other.filter(|it| {
                is_inside || self.shape.token.is_none() || !(it.has('N') || it.name == "flushdb")
            }));
        }
        self.assemble(form, &inside, &beside);
        Some(self.shape)
    }

    fn other_rows(&mut self) -> Vec<Row> {
        let Self { plan, rng, .. } = self;
        let count = if self.is_mortal { 0 } else { rng.pick(&[0, 0, 1, 1, 2, 4]) };
        let mut rows = Vec::from_iter((0..count).map(|_| rng.pick(&plan.rows)));
        rows.extend(plan.extras.iter().filter(|_| rng.percent(60)));
        if self.aim.is_some() { Vec::new() } else { rows }
    }

    fn template(&mut self, row: Row, form: Form) -> Option<Template> {
        let all = Template::all_of(row);
        let template = if self.aim.is_some() { all[0] } else { self.rng.pick(&all) };
        // It would be in both trains' orders.
        let spans_trains = row.0 == "flushall" && self.plan.trains() > 1 && form != Form::Alone;
        let is_second_ttl = template.has('t') && std::mem::replace(&mut self.reads_ttl, true);
        (allows(template, form) && !spans_trains && !is_second_ttl).then_some(template)
    }

    fn assemble(&mut self, form: Form, inside: &[Template], beside: &[Template]) {
        // Those that are sold out at one count have no order, so they may neither write nor see a key end.
        let is_gated =
            self.plan.sale == Sale::SoldOut && form != Form::Block && beside.is_empty() && !self.is_mortal;
        let (mut script, mut before, mut after) = (self.sale(form, is_gated), Vec::new(), Vec::new());
        for (at, &template) in inside.iter().enumerate() {
            let is_early = !is_gated && !template.name.starts_with("flush") && self.rng.percent(15);
            let site = if is_early { Site::EarlyInScript } else { Site::Script };
            let calls = self.selected_calls(template, site, at == 0);
            script.splice(if is_early { 0..0 } else { script.len()..script.len() }, calls);
        }
        for &template in beside {
            let is_early = !template.name.starts_with("flush") && self.rng.percent(25);
            if is_early { &mut before } else { &mut after }.extend(self.selected_calls(
                template,
                Site::Block,
                true,
            ));
        }
        if self.aim == Some(Aim::Watched) {
            let reads = self.keys.iter().map(|(key, _)| Call::new(&["EXISTS", key], Use::Returned));
            script.extend(reads.flat_map(|read| self.in_database(0, vec![read])));
        }
        if self.is_mortal {
            let (probes, lifetime) = self.probes();
            if self.shape.is_block { &mut before } else { &mut script }.splice(0..0, probes);
            if self.shape.is_block { &mut after } else { &mut script }.extend(lifetime);
        }
        self.shape.taker = Some(before.len());
        let items = &mut self.shape.items;
        items.extend(before.into_iter().map(Item::Command));
        match form {
            Form::Block => items.extend(script.into_iter().map(Item::Command)),
            _ => items.push(Item::Script(script)),
        }
        items.extend(after.into_iter().map(Item::Command));
    }

    /// The calls that take a number, and force the sale's path. A plain block only takes its number.
    fn sale(&mut self, form: Form, is_gated: bool) -> Vec<Call> {
        let Self { plan, rng, .. } = self;
        let (train, counter) = (self.shape.train, &plan.counter(self.shape.train));
        let away = |name| format!("{}{train}{name}", plan.tags[train + 1]);
        let write = |words: &[&str]| Call::new(words, Use::Dropped);
        let mut calls = vec![Call::new(&["INCR", counter], Use::Taken)];
        calls.extend(plan.ledger(train).map(|ledger| write(&["RPUSH", &ledger, "<u>"])));
        let elsewhere = match (plan.sale, if self.aim.is_some() { 1 } else { rng.index(3) }) {
            _ if form == Form::Block => return calls,
            (Sale::OneShard, _) | (Sale::Share, 0) => return calls,
            (Sale::Decider | Sale::Share, _) => write(&["ADD", &away("wallet<c>"), "-1"]),
            (Sale::Revision, 0) => write(&["HSET", &away("seats<c>"), "<m>", "<n>"]),
            (Sale::Revision, _) => write(&["SET", &away("ticket<c>"), "<n>"]),
            (Sale::Loan, 0) => write(&["INCRBY", &away("wallet<c>"), "-1<m>"]),
            (Sale::Loan, _) => Call::new(&["INCR", &away("second")], Use::Returned),
            (Sale::SoldOut, _) => Call::new(&["GET", &away("fare")], Use::Returned),
            (Sale::Turn | Sale::JointBatch, _) => write(&["SET", &away("order<k>"), "<u>"]),
        };
        let elsewhere = self.in_database(0, vec![elsewhere]);
        match is_gated {
            true => [elsewhere, vec![Call::new(&["GET", counter], Use::Gate)], calls].concat(),
            false => [calls, elsewhere].concat(),
        }
    }

    /// The calls that ask which of the rows' keys are still there, and one that lets a key or some fields end soon.
    fn probes(&mut self) -> (Vec<Call>, Option<Call>) {
        let probe = |words: &[&str]| Call { is_probe: true, ..Call::new(words, Use::Returned) };
        let mut probes = Vec::new();
        for (key, kind) in BTreeSet::from_iter(&self.keys) {
            probes.push(probe(&["EXISTS", key]));
            probes.extend(
                ["a", "b"].iter().filter(|_| *kind == 'H').map(|field| probe(&["HEXISTS", key, field])),
            );
        }
        let ms = &self.lifetime_ms();
        let lifetime = self.keys.first().map(|(key, kind)| match *kind == 'H' && self.rng.percent(60) {
            true => Call::new(&["HPEXPIRE", key, ms, "NX", "FIELDS", "1", "a"], Use::Dropped),
            false => Call::new(&["PEXPIRE", key, ms, "NX"], Use::Dropped),
        });
        (probes, lifetime)
    }

    fn lifetime_ms(&mut self) -> String {
        self.rng
            .pick(if self.is_mortal {
                &["20", "60", "300"]
            } else {
                &["100000000", "200000000", "300000000"]
            })
            .into()
    }

    fn in_database(&self, database: u8, calls: Vec<Call>) -> Vec<Call> {
        let select = |database: u8| Call::new(&["SELECT", &database.to_string()], Use::Dropped);
        if database == self.plan.home {
            calls
        } else {
            [vec![select(database)], calls, vec![select(self.plan.home)]].concat()
        }
    }

    fn selected_calls(&mut self, template: Template, site: Site, is_sure: bool) -> Vec<Call> {
        let (database, call) = self.call(template, site, is_sure);
        let (when, mut calls) = (call.when, vec![call]);
        // A script's run keeps a blind write for later, and must still put the call between that and a read of its key.
        if site == Site::Script && !self.is_mortal && (self.aim == Some(Aim::Hot) || self.rng.percent(15)) {
            let own = self.keys.last().filter(|(key, kind)| *kind == 'S' && calls[0].words.contains(key));
            let key = own.map(|it| it.0.clone()).unwrap_or_else(|| self.key('S', database, site));
            calls.insert(0, Call::new(&["SET", &key, "<n>"], Use::Dropped));
            calls.push(Call::new(&["GET", &key], Use::Returned));
        }
        let mut calls = self.in_database(database, calls);
        if template.name == "flushall" || (template.name == "flushdb" && database == self.plan.home) {
            // The numbers go on from one that no other unit can leave.
            let counter = self.plan.counter(self.shape.train);
            calls.push(Call { when, ..Call::new(&["SET", &counter, "<u>000000"], Use::Dropped) });
        }
        calls
    }

    /// A template's call, and its database. If it `is_sure`, the first few of the script's numbers reach it.
    fn call(&mut self, template: Template, site: Site, is_sure: bool) -> (u8, Call) {
        let is_tied = self.is_mortal || (site == Site::Block && self.shape.token.is_some());
        let database = match template.name {
            "flushdb" => self.plan.flushed_by(self.shape.train),
            _ if is_tied => self.plan.home,
            _ => self.place(None).0,
        };
        let any = self.rng.pick(&['S', 'S', 'I', 'H', 'H', 'L', 'E', 'Z', 'X']);
        let mut words = vec![template.name.to_uppercase()];
        for word in template.arguments.split_whitespace() {
            words.push(self.word(word, database, any, site));
        }
        let leeway = match () {
            () if template.has('u') => Leeway::Order,
            () if template.has('s') => Leeway::Near(RUN_S),
            () if template.has('m') => Leeway::Near(1_000 * RUN_S),
            () if template.has('r') => Leeway::Contents,
            () if template.has('?') => Leeway::All,
            () => Leeway::None,
        };
        let may_catch = !template.has('c') && self.rng.percent(if template.has('e') { 70 } else { 20 });
        let may_feed = leeway == Leeway::None && !template.has('c') && !template.name.ends_with("publish");
        let reply = match (self.rng.percent(self.dropping_percent), may_catch) {
            (true, true) => Use::CaughtAndDropped,
            (true, false) => Use::Dropped,
            (false, true) => Use::Caught,
            (false, false) if may_feed && self.rng.percent(30) => Use::Fed,
            (false, false) => Use::Returned,
        };
        let when = match self.rng.index(8) {
            _ if self.aim.is_some() && !template.name.starts_with("flush") => When::Always,
            0 | 1 if site == Site::Script => When::Every(self.rng.pick(&[2, 3, 7])),
            2 if site == Site::Script && !is_sure => When::Fed,
            _ => When::Always,
        };
        (database, Call { words, leeway, reply, when, is_probe: false })
    }

    fn word(&mut self, word: &str, database: u8, any: char, site: Site) -> String {
        let mut choose = |fixed: &[&str], varying: &[&str]| {
            let varies = site == Site::Script && self.rng.percent(50);
            self.rng.pick(if varies { varying } else { fixed }).to_owned()
        };
        match word {
            "v" => choose(&["1", "2", "a", "<u>"], &["<n>", "<m>", "<h>"]),
            "f" => choose(&["a", "b"], &["<m>", "<h>"]),
            "i" => choose(&["1", "2", "5"], &["<m>", "<h>"]),
            "x" => choose(&["0", "-1", "1", "-2"], &["<m>"]),
            "t" => self.lifetime_ms(),
            "d" => {
                let mut others = self.plan.databases(self.shape.train);
                others.retain(|&other| other != database);
                self.rng.pick(&others).to_string()
            }
            "OWN" if self.rng.percent(30) => format!("*}}{}:*:c<c>", self.shape.train),
            "OWN" => format!("{}{}:*:c<c>", self.place(Some(database)).1, self.shape.train),
            "DUMPED" => DUMPED.into(),
            "A" => self.key(any, database, site),
            "S" | "I" | "B" | "P" | "H" | "L" | "E" | "Z" | "X" | "Y" | "C" => {
                self.key(word.chars().next().expect("it is a letter"), database, site)
            }
            _ => word.into(),
        }
    }

    fn key(&mut self, mut kind: char, database: u8, site: Site) -> String {
        // The ids of `Y` are known by its name, and a probe of fields must find a hash.
        if !self.plan.is_mortal && self.aim.is_none() && !matches!(kind, 'Y' | 'C') && self.rng.percent(4) {
            kind = self.rng.pick(&['S', 'H', 'L', 'Z']);
        }
        let scope = match site {
            Site::Script if !self.is_mortal && self.aim.is_none() && self.rng.percent(8) => "m<m>",
            Site::Alone => "c<c>",
            _ if self.rng.percent(self.shared_percent) => self.rng.pick(&["s0", "s0", "s1"]),
            _ => "c<c>",
        };
        let apart = if self.aim.is_some() { AIMED } else { "" };
        let key = format!("{}{}:{kind}{apart}:{scope}", self.place(Some(database)).1, self.shape.train);
        self.names.insert((database, key.clone(), kind));
        self.keys.extend((kind != 'C').then(|| (key.clone(), kind)));
        key
    }

    /// Most keys that stray go where the sale goes.
    fn place(&mut self, database: Option<u8>) -> Place {
        let Self { plan, rng, shape: Shape { train, .. }, .. } = self;
        let (drawn, step) = match rng.percent(self.stray_percent) {
            false => (plan.home, 0),
            true if self.aim.is_some() || rng.percent(75) => (0, 1),
            true => (rng.pick(&plan.databases(*train)), rng.index(plan.tags.len())),
        };
        // In a numbered database, the tags make no difference.
        let step = if database.is_some_and(|it| it != 0) { 0 } else { step };
        (drawn, plan.tags[(*train + step) % plan.tags.len()].clone())
    }
}
