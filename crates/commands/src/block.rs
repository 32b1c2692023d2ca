//! A `MULTI` block, from its first command to `EXEC`.
//!
//! Commands are planned as they are queued. Guards, from `EXEC`'s conditions and then from `WATCH`, go after
//! all of them, so a command's positions are the same in a resend that has lost its watches.

use skein_data::TokenUse;
use skein_data::limits::MAX_STEPS;
use skein_data::script::Eval;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Args;
use crate::error::Error;
use crate::family::{conditions, scripts};
use crate::plan::Plan;
use crate::reply::{Queued, ReplyFormat, Shape};

/// The initial capacity of a block. Most blocks never need more.
const USUAL_COMMANDS: usize = 10;

pub(crate) struct Block {
    plan: Plan,
    queued: Vec<Queued>,
    fingerprint: u64,
    /// The first error, which `EXEC` will return. Once there is one, further commands are discarded.
    error: Option<Error>,
}

impl Block {
    pub fn new() -> Self {
        let (plan, queued) = (Plan::for_block(USUAL_COMMANDS), Vec::with_capacity(USUAL_COMMANDS));
        Self { plan, queued, fingerprint: 0, error: None }
    }

    pub fn size_bytes(&self) -> usize {
        self.plan.size_bytes() + size_of_val(&self.queued[..])
    }

    /// Queues the command that `plan` plans. As in Redis, a bad argument shows only at `EXEC`.
    pub fn queue(&mut self, name: &str, args: Args, plan: impl FnOnce(&mut Plan) -> Result<Shape, Error>) {
        if self.error.is_some() {
            return;
        }
        // The fingerprint is updated before planning, when there is no token yet. That keeps `ONCE` and its `SENT` out
        // of it.
        self.fingerprint(name, args);
        self.plan_next(plan);
    }

    /// Queues a script. It has the same fingerprint whether it is sent in full or by its SHA-1.
    pub fn queue_script(&mut self, eval: Result<Eval, Error>, args: Args) {
        if self.error.is_some() {
            return;
        }
        if let Ok(eval) = &eval {
            self.fingerprint("script", &[&eval.sha1]);
            self.fingerprint("eval", &args[1..]);
        }
        self.plan_next(|plan| scripts::plan(plan, eval?));
    }

    fn plan_next(&mut self, plan: impl FnOnce(&mut Plan) -> Result<Shape, Error>) {
        let planned = if self.queued.len() < MAX_STEPS {
            plan(&mut self.plan)
        } else {
            Err(Error::TransactionTooLarge)
        };
        match planned {
            Ok(shape) => self.queued.push(Queued { shape, end: self.plan.steps().len() as u32 }),
            Err(error) => self.abort(error.in_command(self.queued.len()).aborts()),
        }
    }

    pub fn queue_once(&mut self, args: Args) -> Result<(), Error> {
        if !self.queued.is_empty() {
            return Err(Error::Invalid("ONCE must be the first command after MULTI"));
        }
        self.queue("once", args, |plan| {
            plan.set_token(args, TokenUse::Once { fingerprint: 0 }).map(|()| Shape::Ok)
        });
        Ok(())
    }

    /// Makes `reply` the answer to `EXEC`, unless an earlier error is.
    pub fn abort(&mut self, reply: Error) {
        self.error.get_or_insert(reply);
        self.plan = Plan::default();
        self.queued = Vec::new();
    }

    /// Ends the block with `EXEC` and its arguments.
    pub fn finish(mut self, args: Args) -> Result<(Plan, ReplyFormat), Error> {
        if let Some(reply) = self.error {
            return Err(reply);
        }
        conditions::exec(&mut self.plan, args).map_err(Error::aborts)?;
        self.fingerprint("exec", args);
        if let Some(token) = &mut self.plan.transaction.token {
            token.purpose = TokenUse::Once { fingerprint: self.fingerprint };
        }
        Ok((self.plan, ReplyFormat::Block(self.queued)))
    }

    /// Fingerprints are saved with tokens and compared by other nodes and later releases: this must not change.
    fn fingerprint(&mut self, name: &str, args: Args) {
        if self.plan.transaction.token.is_some() {
            let head = xxh3_64_with_seed(name.as_bytes(), self.fingerprint.wrapping_add(args.len() as u64));
            self.fingerprint = args.iter().fold(head, |hash, arg| xxh3_64_with_seed(arg, hash));
        }
    }
}
