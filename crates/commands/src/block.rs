//! A `MULTI` block, from its first command to `EXEC`.
//!
//! Commands are planned as they are queued. Guards, from `EXEC`'s conditions and then from `WATCH`, go after
//! all of them, so a command's positions are the same in a resend that has lost its watches.
//!
//! A command that uses the node's state must not do so before `EXEC`. It and all that follow it are **deferred**: they are kept as
//! words, and planned when the block's turn has come.

use std::collections::VecDeque;

use skein_data::limits::MAX_STEPS;
use skein_data::script::Eval;
use skein_data::{Blob, Database, Level, TokenUse};

use crate::error::Error;
use crate::family::{conditions, scripts};
use crate::fingerprint::Fingerprint;
use crate::limits::MAX_PENDING_BYTES;
use crate::plan::Plan;
use crate::reply::{Queued, ReplyFormat, Shape};
use crate::saved_answer::Traces;
use crate::{Args, NodeInfo, layout};

/// The initial capacity of a block. Most blocks never need more.
const USUAL_COMMANDS: usize = 10;

pub(crate) struct Block {
    plan: Box<Plan>,
    /// That of the next command. The conditions of `EXEC` are tested before any command, and so in the plan's own.
    selected: Database,
    queued: Vec<Queued>,
    /// Each begins with its name.
    deferred: VecDeque<Box<[Blob]>>,
    deferred_bytes: usize,
    /// Of the commands so far, without `ONCE`.
    fingerprint: Fingerprint,
    /// The first error, which `EXEC` will return. Once there is one, further commands are discarded.
    error: Option<Box<Error>>,
}

impl Block {
    pub fn new(database: Database) -> Self {
        let (plan, queued) = (Plan::for_block(database, USUAL_COMMANDS), Vec::with_capacity(USUAL_COMMANDS));
        Self {
            plan: Box::new(plan),
            selected: database,
            queued,
            deferred: VecDeque::new(),
            deferred_bytes: 0,
            fingerprint: Fingerprint::new(),
            error: None,
        }
    }

    pub fn len(&self) -> usize {
        self.queued.len() + self.deferred.len()
    }

    /// That of its next command, unless a deferred `SELECT` may change it.
    pub fn database(&self) -> Option<Database> {
        self.deferred.iter().all(|words| *words[0] != *b"select").then_some(self.selected)
    }

    pub fn has_token(&self) -> bool {
        self.plan.transaction.token.is_some()
    }

    pub fn size_bytes(&self) -> usize {
        self.plan.size_bytes() + size_of_val(&self.queued[..]) + self.deferred_bytes
    }

    pub fn defer(&mut self, name: &str, args: Args) {
        if self.error.is_some() {
            return;
        }
        let words = copy_words(name, args);
        self.deferred_bytes += size_of_words(&words);
        self.deferred.push_back(words);
        if self.len() > MAX_STEPS || self.deferred_bytes > MAX_PENDING_BYTES {
            self.abort(Error::TransactionTooLarge.in_command(self.len() - 1).aborts());
        }
    }

    pub fn first_deferred(&self) -> Option<&[Blob]> {
        self.deferred.front().map(|words| &words[..])
    }

    pub fn take_deferred(&mut self) -> Option<Box<[Blob]>> {
        self.deferred.pop_front().inspect(|words| self.deferred_bytes -= size_of_words(words))
    }

    /// Queues the command that `plan` plans. As in Redis, a bad argument shows only at `EXEC`.
    pub fn queue(&mut self, name: &str, args: Args, plan: impl FnOnce(&mut Plan) -> Result<Shape, Error>) {
        if self.error.is_some() {
            return;
        }
        self.fingerprint.add(name, args);
        self.plan_next(plan);
    }

    /// Queues a `SELECT`. `plan` may choose the database of the commands that follow.
    pub fn queue_select(
        &mut self,
        args: Args,
        plan: impl FnOnce(&mut Plan, &mut Database) -> Result<Shape, Error>,
    ) {
        let mut selected = self.selected;
        self.queue("select", args, |own| plan(own, &mut selected));
        self.selected = selected;
    }

    /// Queues a command that the node answers by itself. A token does not save such a reply, so under one it must follow
    /// from the command's words.
    pub fn queue_local(&mut self, name: &str, args: Args, answer: impl FnOnce() -> Result<Vec<u8>, Error>) {
        self.queue(name, args, |plan| {
            if !matches!(name, "ping" | "echo") {
                check_has_no_token(plan, name)?;
            }
            let reply = answer()?;
            plan.reserve(0, reply.len())?;
            Ok(Shape::Written(reply.into()))
        });
    }

    pub fn queue_time(&mut self) {
        self.queue("time", &[], |plan| check_has_no_token(plan, "time").map(|()| Shape::Time(0)));
    }

    /// Queues a script. It has the same fingerprint whether it is sent in full or by its SHA-1.
    pub fn queue_script(&mut self, eval: Result<Eval, Error>, args: Args) {
        if self.error.is_some() {
            return;
        }
        if let Ok(eval) = &eval {
            self.fingerprint.add("script", &[&eval.sha1]);
            self.fingerprint.add("eval", &args[1..]);
        }
        self.plan_next(|plan| scripts::plan(plan, eval?));
    }

    fn plan_next(&mut self, plan: impl FnOnce(&mut Plan) -> Result<Shape, Error>) {
        let first_step = self.plan.steps().len();
        let planned = if self.queued.len() < MAX_STEPS {
            self.plan.in_database(self.selected, plan)
        } else {
            Err(Error::TransactionTooLarge)
        };
        match planned {
            Ok(shape) => {
                let traces = Traces::of(&self.plan.steps()[first_step..]);
                self.queued.push(Queued { shape, end: self.plan.next_position(), traces });
            }
            Err(error) => self.abort(error.in_command(self.queued.len()).aborts()),
        }
    }

    pub fn queue_once(&mut self, args: Args, node: &dyn NodeInfo) -> Result<(), Error> {
        if self.len() > 0 {
            return Err(Error::Invalid("ONCE must be the first command after MULTI"));
        }
        if self.error.is_none() {
            self.plan_next(|plan| {
                plan.set_token(args, TokenUse::Once { fingerprint: 0 }).map(|()| Shape::Ok)
            });
            if let (Some(once), Some(token)) = (self.queued.first_mut(), &self.plan.transaction.token) {
                once.traces.note_token(token, node);
            }
        }
        Ok(())
    }

    /// Makes `reply` the answer to `EXEC`, unless an earlier error is.
    pub fn abort(&mut self, reply: Error) {
        self.error.get_or_insert_with(|| Box::new(reply));
        *self.plan = Plan::default();
        (self.queued, self.deferred, self.deferred_bytes) = Default::default();
    }

    /// Ends the block with `EXEC` and its arguments.
    pub fn finish(mut self, args: Args, level: Level) -> Result<(Box<Plan>, ReplyFormat), Error> {
        if let Some(reply) = self.error {
            return Err(*reply);
        }
        conditions::exec(&mut self.plan, args).map_err(Error::aborts)?;
        self.fingerprint.add("exec", args);
        self.plan.fingerprint = self.fingerprint.finish();
        let (fingerprint, transaction) = (self.plan.fingerprint, &mut self.plan.transaction);
        let saves_layout = transaction.token.is_some() && level >= Level::DATABASES;
        let layout = saves_layout.then(|| layout::of(&self.queued, transaction.scripts().next().is_some()));
        if let Some(token) = &mut transaction.token {
            token.purpose = match layout.flatten() {
                Some(layout) => TokenUse::OnceWithLayout { fingerprint, layout },
                None => TokenUse::Once { fingerprint },
            };
        }
        Ok((self.plan, ReplyFormat::Block(self.queued)))
    }
}

pub(crate) fn copy_words(name: &str, args: Args) -> Box<[Blob]> {
    [name.as_bytes()].iter().chain(args).map(|word| Blob::new(word)).collect()
}

pub(crate) fn size_of_words(words: &[Blob]) -> usize {
    size_of_val(words) + words.iter().map(|word| word.len()).sum::<usize>()
}

fn check_has_no_token(plan: &Plan, command: &str) -> Result<(), Error> {
    match plan.transaction.token {
        Some(_) => {
            Err(Error::Misplaced(command.to_ascii_uppercase(), "under ONCE, which cannot save its reply"))
        }
        None => Ok(()),
    }
}
