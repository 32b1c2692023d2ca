//! Procedures: commands whose effect on one key depends on what they read from another, such as `SMOVE` and `SINTER`.
//!
//! A step touches one key, and shards exchange only verdicts. So such a command runs like a [script](skein_data::script) that
//! is written in Rust: optimistically at the frontend, with an expectation after each read, and again if one of those fails.
//! A body must therefore keep three rules:
//!
//! - Its result depends only on its arguments and on the outputs that it reads.
//! - It accepts `Nil` from any read. That is what it gets for a page that has yet to be fetched, in a run that cannot commit.
//! - It reads whatever can fail before it writes, because a Lua script may catch its error and go on.

use skein_data::script::{Eval, Recorder};
use skein_data::{Acl, Blob, Database, Level, Op, Output, Step, ValueType};

use crate::error::Error;
use crate::plan::{Plan, name};
use crate::reply::Shape;
use crate::restriction::check_steps;
use crate::{Args, NodeInfo};

/// Checks a procedure's arguments. The arity has been checked.
pub(crate) type ProcedureParser = for<'a> fn(Args<'a>) -> Result<Procedure<'a>, Error>;

type Body<'a> = Box<dyn FnOnce(&mut Access) -> Result<Output, Error> + 'a>;

/// A call of a procedure with valid arguments.
pub(crate) struct Procedure<'a> {
    /// Turns the body's output into the reply.
    pub shape: Shape,
    pub body: Body<'a>,
    /// Plans a client's call as plain steps instead, if it can.
    pub shortcut: fn(&mut Plan, Args) -> Result<Option<Shape>, Error>,
}

impl<'a> Procedure<'a> {
    pub fn new(shape: Shape, body: impl FnOnce(&mut Access) -> Result<Output, Error> + 'a) -> Self {
        Self { shape, body: Box::new(body), shortcut: |_, _| Ok(None) }
    }
}

/// Plans a call as one step, which is run before its transaction is sent.
pub(crate) fn plan(
    plan: &mut Plan,
    (command, writes): (&'static str, bool),
    node: &dyn NodeInfo,
    parse: ProcedureParser,
    args: Args,
) -> Result<Shape, Error> {
    let Procedure { shape, shortcut, .. } = parse(args)?;
    if let Some(shape) = shortcut(plan, args)? {
        return Ok(shape);
    }
    let eval = Eval::procedure(command, args.iter().map(|word| Blob::new(word)).collect(), writes);
    plan.push_key(
        plan.database().key(Blob::default()),
        Op::Eval(Box::new(Eval { level: node.level(), seed: node.draw_secret(), ..eval })),
    )
    .map(|()| shape)
}

/// A procedure's access to the data.
pub(crate) struct Access<'r, 'a> {
    pub recorder: &'r mut Recorder<'a>,
    /// The position of all its steps.
    pub position: u32,
    /// That of the keys which it names.
    pub database: Database,
    /// The active level.
    pub level: Level,
    /// `None` unless its user is restricted.
    pub acl: Option<&'r Acl>,
    /// See [`Eval::table_seed`].
    pub table_seed: Option<u64>,
}

impl<'a> Access<'_, 'a> {
    /// The same access to the keys of another database.
    pub fn to(&mut self, database: Database) -> Access<'_, 'a> {
        Access { recorder: self.recorder, database, ..*self }
    }

    /// Runs an operation and returns its output. The transaction commits only if the output is still the same then.
    pub fn read(&mut self, key: &[u8], op: impl Into<Op>) -> Result<Output, Error> {
        let step = self.step(key, op.into())?;
        Ok(self.recorder.read(step)?.unwrap_or(Output::Nil))
    }

    /// Adds an operation whose output does not matter. That needs nothing from the key's shard before the commit.
    pub fn write(&mut self, key: &[u8], op: impl Into<Op>) -> Result<(), Error> {
        let step = self.step(key, op.into())?;
        Ok(self.recorder.keep(step)?)
    }

    /// Adds a write that fails only if its key has another type. It is taken to succeed, so that key need not be fetched.
    pub fn append(&mut self, key: &[u8], op: impl Into<Op>) -> Result<(), Error> {
        let step = self.step(key, op.into())?;
        Ok(self.recorder.ignore(step).map(drop)?)
    }

    /// The type of the key's value, if it exists.
    pub fn value_type(&mut self, key: &[u8]) -> Result<Option<ValueType>, Error> {
        Ok(if let Output::Type(value_type) = self.read(key, Op::Type)? { Some(value_type) } else { None })
    }

    /// Adds work that no step shows to the run's cost.
    pub fn charge(&mut self, bytes: u64) -> Result<(), Error> {
        Ok(self.recorder.charge(bytes)?)
    }

    /// See [`Recorder::size_hint`]. It must come just after a read of the key.
    pub fn size_hint(&mut self, key: &[u8]) -> u64 {
        self.recorder.size_hint(&self.database.key(key))
    }

    fn step(&self, key: &[u8], mut op: Op) -> Result<Step, Error> {
        op.offer_seed(|| self.table_seed);
        let step = Step { position: self.position, key: self.database.key(name(key)?), op };
        self.acl.map_or(Ok(()), |acl| check_steps(acl, std::slice::from_ref(&step)))?;
        let fits = self.recorder.has_room(std::slice::from_ref(&step));
        if fits { Ok(step) } else { Err(Error::TransactionTooLarge) }
    }
}
