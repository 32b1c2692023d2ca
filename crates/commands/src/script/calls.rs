//! `redis.call`: a script's commands go through the same table and the same planners as a client's.

use std::collections::BTreeSet;

use skein_data::script::{Eval, Recorder};
use skein_data::{Blob, Database, Op, Output, ShardId, Step};
use skein_lua::{Host, Stop};

use super::counts::Counts;
use super::listings::Patterns;
use super::position::call_position;
use crate::Args;
use crate::audit::AdminCommand;
use crate::error::{Error, quote};
use crate::family::channels::{plan_pubsub, publish};
use crate::family::connection;

use crate::family::scan::pattern;
use crate::limits::is_too_long;
use crate::login::check_role;
use crate::one_clock::OneClock;
use crate::plan::{Plan, is, name};
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;
use crate::resp::{Protocol, Writer};
use crate::restriction::{check_database, check_steps};
use crate::selection::{self, Selection};
use crate::shares::shown_to_script;
use crate::subscribers::Kind;
use crate::table::permitted::check_words;
use crate::table::{self, Action, Command, Scope};

/// The calls of one script.
pub(super) struct Calls<'r, 'a> {
    eval: &'r Eval,
    position: u32,
    recorder: &'r mut Recorder<'a>,
    clock: &'r mut OneClock<'a>,
    unix_us: u64,
    count: u32,
    /// See [`Eval::public_seed`].
    pub public_seed: u64,
    /// The script drops the reply to the current call.
    is_statement: bool,
    /// The current call's place in the script.
    site: usize,
    pub selection: Selection,
    /// These two are scratch space for one call, reused to save allocations.
    plan: Plan,
    outputs: Vec<(u32, Output)>,
    pub has_read_time: bool,
    pub visible_shard: Option<ShardId>,
    counts: &'r mut Counts,
    patterns: &'r mut Patterns,
    /// A call would have gone otherwise at a higher level.
    pub lacks_level: bool,
    /// A `KEYS` needed the share of a shard that is leaving.
    pub lacks_share: bool,
    /// The admin commands that it has called, and may not.
    pub denied: BTreeSet<AdminCommand>,
    /// The error that has stopped the script.
    pub fatal: Option<Error>,
}

impl Host for Calls<'_, '_> {
    fn call(&mut self, words: &[&[u8]], resp3: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
        let protocol = if resp3 { Protocol::Resp3 } else { Protocol::Resp2 };
        let (first_step, reply_at) = (self.recorder.steps(), reply.len());
        let mut out = Writer { bytes: reply, protocol };
        let result = self.dispatch(words, &mut out);
        self.count += 1;
        self.lacks_level |= self.plan.omits_databases || matches!(result, Err(Error::LevelNotActive { .. }));
        if let [name, args @ ..] = words
            && result.is_err()
        {
            self.on_failed(name, args);
        }
        match result {
            Ok(()) if self.is_statement => {}
            Ok(()) => self.recorder.end_call((self.site, words), first_step, (reply, reply_at)),
            // These can leave a command half done, or the transaction without room, so no `pcall` may go on.
            Err(
                error @ (Error::TooExpensive
                | Error::ScriptTooLong
                | Error::TransactionTooLarge
                | Error::PttlOfTwoShards
                | Error::FieldsCollide
                | Error::CollectionFull),
            ) => {
                self.fatal = Some(error);
                return Err(Stop);
            }
            // So can a procedure that meets a denied key.
            Err(error @ Error::Denied(..)) if self.recorder.steps() > first_step => {
                self.fatal = Some(error);
                return Err(Stop);
            }
            Err(error) => _ = out.error(&error),
        }
        Ok(())
    }

    fn call_as_statement(&mut self, words: &[&[u8]], resp3: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
        self.is_statement = true;
        let result = self.call(words, resp3, reply);
        self.is_statement = false;
        result
    }

    fn set_site(&mut self, site: usize) {
        self.site = site;
    }
}

impl<'r, 'a> Calls<'r, 'a> {
    pub fn new(
        eval: &'r Eval,
        position: u32,
        recorder: &'r mut Recorder<'a>,
        clock: &'r mut OneClock<'a>,
        unix_us: u64,
        counts: &'r mut Counts,
        patterns: &'r mut Patterns,
    ) -> Self {
        let (plan, outputs) = (Plan::for_block(Database::ZERO, 0), Vec::new());
        Self {
            eval,
            position,
            recorder,
            clock,
            unix_us,
            count: 0,
            public_seed: eval.public_seed(),
            is_statement: false,
            site: 0,
            selection: Selection::default(),
            plan,
            outputs,
            has_read_time: false,
            visible_shard: None,
            counts,
            patterns,
            lacks_level: false,
            lacks_share: false,
            denied: BTreeSet::new(),
            fatal: None,
        }
    }

    /// That of the current call.
    fn position(&self) -> u32 {
        call_position(self.position, self.count, self.eval.is_bound_by_cost())
    }

    fn on_failed(&mut self, name: &[u8], args: Args) {
        if is(name, "select") {
            self.selection.on_failed(args);
        }
        let (rights, database) = (&self.eval.rights, Some(self.selection.database()));
        let admin = table::find(name).and_then(|command| AdminCommand::of(command, args));
        self.denied.extend(admin.filter(|it| !it.is_allowed(rights.role, rights.acl.as_deref(), database)));
    }

    fn dispatch(&mut self, words: Args, out: &mut Writer) -> Result<(), Error> {
        let (command, args) = self.admit(words)?;
        if self.counts.lacking.is_empty() {
            self.counts.lacking_at = self.patterns.lacking.is_empty().then(|| self.recorder.steps());
        }
        match (command.action, command.scope, command.name) {
            (Action::Data(planner), Scope::Anywhere | Scope::InBlock, _) => self.run(planner, args, out)?,
            (Action::Publish(kind), ..) => {
                let receivers = if self.is_statement {
                    0
                } else if self.eval.level >= skein_data::Level::DATABASES {
                    self.counts.receivers(self.recorder.source(), name(args[0])?, kind == Kind::Sharded)
                } else {
                    self.counts
                        .get(self.recorder.source(), name(args[0])?, kind == Kind::Sharded)
                        .ok_or(Error::ScriptTooLong)?
                };
                self.run(|plan, args| publish(plan, kind, args, receivers), args, out)?
            }
            (Action::Procedure(parse), ..) => {
                let (Procedure { shape, body, .. }, position) = (parse(args)?, self.position());
                let mut data = Access {
                    recorder: self.recorder,
                    database: self.selection.database(),
                    position,
                    level: self.eval.level,
                    acl: self.eval.rights.acl.as_deref(),
                    table_seed: self.eval.table_seed(),
                };
                shape.write(&[(position, body(&mut data)?)], out);
            }
            // This has the pipeline run it alone, so that no neighbour waits for its search.
            (_, _, "keys") if self.eval.is_merged => {
                return Err(Error::TransactionTooLarge);
            }
            (_, _, "keys") => self.keys(args, out)?,
            (_, _, "pubsub") if self.eval.level >= skein_data::Level::DATABASES => {
                self.plan.start_call();
                let (shape, source) = (plan_pubsub(&mut self.plan, args)?, self.recorder.source());
                let answers =
                    self.plan.steps().iter().map(|step| self.counts.answer(source, step).map(|it| (0, it)));
                shape.write(&answers.collect::<Option<Vec<_>>>().ok_or(Error::OutputTooLarge)?, out);
            }
            (_, _, "time") => {
                self.has_read_time = true;
                Shape::Time(self.unix_us).write(&[], out);
            }
            (_, _, "ping") => connection::write_pong(args, out)?,
            (_, _, "echo") => _ = out.bulk(args[0]),
            (_, _, "select") => {
                self.selection.select(selection::parse(args[0], self.eval.level)?);
                out.ok();
            }
            _ => return Err(Error::Invalid("This Redis command is not allowed from script")),
        }
        Ok(())
    }

    fn keys(&mut self, args: Args, out: &mut Writer) -> Result<(), Error> {
        let (position, database) = (self.position(), self.selection.database());
        let acl = self.eval.rights.acl.as_deref();
        acl.map_or(Ok(()), |acl| check_database(acl, database))?;
        let names =
            self.patterns.keys(database.key(pattern(args[0])?), (self.eval, position), self.recorder)?;
        let declared = &self.eval.words[..self.eval.keys];
        let names = shown_to_script(
            names,
            declared,
            self.visible_shard.filter(|_| database.is_zero()),
            self.recorder.source().slots(),
        );
        self.lacks_share |= names.is_none();
        let names = names.ok_or(Error::ShardLeaves)?;
        names.iter().fold(out.array(names.len()), |out, name| out.bulk(name));
        Ok(())
    }

    fn admit<'w>(&self, words: Args<'w>) -> Result<(&'static Command, Args<'w>), Error> {
        let found = words.split_first().and_then(|(name, args)| Some((table::find(name)?, args)));
        let Some((command, args)) = found else {
            return Err(Error::UnknownCall(quote(words.first().copied().unwrap_or_default())));
        };
        if command.name != "select" {
            self.selection.check()?;
        }
        let wrong_arity = |_| Error::Invalid("Wrong number of args calling Redis command from script");
        command.check_arity(words.len()).map_err(wrong_arity)?;
        check_role(self.eval.rights.role, command.name, command.needs)?;
        self.eval.rights.acl.as_ref().map_or(Ok(()), |acl| check_words(acl, command, args))?;
        Error::unless_active(command.since, self.eval.level)?;
        if command.writes && self.eval.is_read_only {
            Err(Error::Invalid("Write commands are not allowed from read-only scripts."))
        } else if (0..).zip(words).any(|(index, word)| is_too_long(word.len(), index, || words[0])) {
            Err(Error::ValueTooLarge)
        } else {
            Ok((command, args))
        }
    }

    fn run(
        &mut self,
        planner: impl FnOnce(&mut Plan, Args) -> Result<Shape, Error>,
        args: Args,
        out: &mut Writer,
    ) -> Result<(), Error> {
        let position = self.position();
        let Self { plan, recorder, outputs, .. } = self;
        plan.start_call();
        let database = self.selection.database();
        plan.level = self.eval.level;
        // Steps of the golden ratio keep the seeds of a script's calls far apart.
        plan.seed =
            Some(self.public_seed.wrapping_add(u64::from(self.count).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        outputs.clear();
        let shape = plan.in_database(database, |plan| planner(plan, args))?;
        plan.seed_tables(0, || self.eval.table_seed());
        self.eval.rights.acl.as_ref().map_or(Ok(()), |acl| check_steps(acl, plan.steps()))?;
        // Its client's node may never see the run that counts, so the name must go to the shard.
        if let Shape::NamedRequirement(name) = &shape {
            Error::unless_active(skein_data::Level::DATABASES, self.eval.level)?;
            plan.in_database(database, |plan| plan.push(args[0], Op::Name(Blob::clone(name))))?;
        }
        if !self.clock.admits(plan.steps()) {
            return Err(Error::PttlOfTwoShards);
        }
        if !recorder.has_room(plan.steps()) {
            return Err(Error::TransactionTooLarge);
        }
        let observe = if self.is_statement { Recorder::ignore } else { Recorder::show };
        for (index, step) in (0..).zip(plan.transaction.steps.drain(..).map(|step| Step { position, ..step }))
        {
            match step.op.traits().is_observed {
                true => outputs.extend(
                    observe(recorder, step)
                        .map_err(|error| shape.error(index, error))?
                        .map(|output| (position, output)),
                ),
                false => recorder.keep(step)?,
            }
        }
        shape.write(outputs, out);
        Ok(())
    }
}
