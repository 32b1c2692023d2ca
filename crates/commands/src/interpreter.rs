//! Interprets each command according to the connection's state, which `MULTI`, `ASYNC` and `HELLO` change.
//!
//! Nothing here waits for an answer, so a whole pipeline can be interpreted while its first command runs.
//! What does depend on answers, which is the watched keys, is left to the session. So is holding a command back until its [`Turn`].

use std::borrow::Cow;

use skein_data::{Blob, Database, Level, ShardId, parse_integer};

use crate::audit::{AdminCommand, Auditor, Caller};
use crate::block::{Block, copy_words, size_of_words};
use crate::error::{Error, ProtocolError};
use crate::family::channels::{self, Change, Effect};
use crate::family::cluster::Topology;

use crate::family::inquiry::Inquiry;
use crate::family::{Client, Context, conditions, scripts};
use crate::limits::MAX_COMMANDS_BEFORE_LOGIN;
use crate::login::Login;
use crate::plan::{Plan, is};
use crate::reply::{ReplyFormat, Shape};
use crate::resp::{Protocol, RawCommand, Writer};
use crate::selection::{self, Selection};
use crate::subscribers::Kind;
use crate::survey::SessionRow;
use crate::table::{self, Action, Command, Control, Local, Scope, Uses, permitted};
use crate::user_load::{Count, Meter};
use crate::{Args, NodeInfo, procedure};

/// A reply that is already encoded in RESP.
pub(crate) type Encoded = Cow<'static, [u8]>;

const OK: Encoded = Cow::Borrowed(b"+OK\r\n");
const QUEUED: Encoded = Cow::Borrowed(b"+QUEUED\r\n");
const RESET: Encoded = Cow::Borrowed(b"+RESET\r\n");

/// Formatting a reply takes about as long as copying it this many times.
const FORMATTING_FACTOR: usize = 4;

/// The work that is needed to answer one request.
pub(crate) enum Work {
    Reply(Encoded),
    /// Clear the watched keys, and send this reply.
    Unwatch(Encoded),
    /// A `WATCH` was invalid, so the next `EXEC` must not run.
    FailWatch(Error),
    Run(Box<Plan>, ReplyFormat),
    /// Have the node look up the shards' leaders, then reply with the slot map in this format.
    Topology(Topology),
    Inquiry(Box<Inquiry>),
    /// Have the interpreter [answer](Interpreter::answer_local) the command with these words.
    Local(Box<[Blob]>),
    /// Send this reply, and close the connection.
    Quit(Encoded),
    /// Close the connection without a reply.
    Drop,
    /// Change the subscriptions.
    Subscribe(Box<Change>),
}

impl Work {
    /// Roughly the memory that the work takes while it waits.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Reply(text) | Self::Unwatch(text) | Self::Quit(text) => text.len(),
                Self::Run(plan, format) => size_of::<Plan>() + plan.size_bytes() + format.size_bytes(),
                Self::Inquiry(inquiry) => inquiry.size_bytes,
                Self::Local(words) => size_of_words(words),
                Self::Subscribe(change) => change.size_bytes(),
                Self::FailWatch(_) | Self::Topology(_) | Self::Drop => 0,
            }
    }
}

/// One command or one whole `MULTI` block, with the encoding of its reply.
pub(crate) struct Unit {
    pub work: Work,
    pub tag: Option<Tag>,
    pub protocol: Protocol,
}

/// What was given with `ASYNC`.
#[derive(Clone, Copy)]
pub(crate) struct Tag {
    pub id: u64,
    pub is_witnessed: bool,
    /// The database of its unit, if that is not to be the connection's.
    pub database: Option<Database>,
}

/// What must have happened before a command may be interpreted. An `ASYNC` unit does not wait for the pipeline.
#[derive(Clone, Copy)]
pub(crate) enum Turn {
    /// Nothing, except that it is [prepared](Interpreter::prepare).
    Now,
    /// The pipeline has answered all that came before it.
    InOrder,
    /// So have the `ASYNC` units.
    Alone,
    /// It is in order, and is the `EXEC` of a block whose deferred commands have then been planned.
    OfBlock,
}

pub(crate) struct Interpreter {
    client: Client,
    auditor: Auditor,
    block: Option<Block>,
    /// `ONCE` or `REQUIRE` has come without `MULTI`. What follows is the rest of a block that a library replays after a lost
    /// connection, and must not run without them.
    lacks_multi: bool,
    selection: Selection,
    /// Whether a `SELECT` had failed before `MULTI`. `DISCARD` goes back to that.
    had_select_failed: bool,
    /// That of the `ASYNC` unit that is being read.
    tag: Option<Tag>,
    commands_before_login: usize,
    /// The size of the replies that the interpreter has formatted itself.
    written_bytes: usize,
    /// How many it has read. The session resets it.
    pub commands: u64,
    pub last_command: &'static str,
}

impl Interpreter {
    pub fn new(Caller { id, address }: Caller, login: Login) -> Self {
        Self {
            client: Client::new(id, login),
            auditor: Auditor(address),
            block: None,
            lacks_multi: false,
            selection: Selection::default(),
            had_select_failed: false,
            tag: None,
            commands_before_login: 0,
            written_bytes: 0,
            commands: 0,
            last_command: "NULL",
        }
    }

    pub fn audit_script(&self, transaction: &skein_data::Transaction, node: &dyn NodeInfo) {
        self.auditor.on_script(&self.client, transaction, node);
    }

    pub fn audit_denied_call(&self, call: AdminCommand, node: &dyn NodeInfo) {
        self.auditor.on_denied_call(&self.client, call, node);
    }

    pub fn show_only_shard(&mut self, shard: ShardId) {
        self.client.visible_shard = Some(shard);
    }

    pub fn visible_shard(&self) -> Option<ShardId> {
        self.client.visible_shard
    }

    /// The connection's database. The unit that has just been interpreted begins there.
    pub fn database(&self) -> Database {
        self.selection.database()
    }

    fn unit_database(&self) -> Database {
        self.tag.and_then(|tag| tag.database).unwrap_or_else(|| self.database())
    }

    pub fn is_between_units(&self) -> bool {
        self.block.is_none() && self.tag.is_none() && !self.lacks_multi
    }

    /// Whether a block is open, and the client's library has a name that begins so.
    #[inline]
    pub fn has_block_of(&self, library: &str) -> bool {
        self.client.library.as_ref().is_some_and(|it| it[0].starts_with(library)) && self.block.is_some()
    }

    pub fn row(&self) -> SessionRow {
        let Client { id, name, library, protocol, .. } = &self.client;
        SessionRow {
            id: *id,
            name: name.clone(),
            database: self.database(),
            user: self.client.user().into(),
            library: library.as_deref().cloned().unwrap_or_default(),
            protocol: *protocol as u8,
            queued: self.block.as_ref().map(Block::len),
            last_command: self.last_command,
            subscriptions: self.client.subscriptions.as_ref().map_or([0; 3], |all| all.counts()),
            ..SessionRow::default()
        }
    }

    pub fn follows_lead(&self) -> bool {
        self.client.follows_lead
    }

    pub fn protocol(&self) -> Protocol {
        self.client.protocol
    }

    pub fn subscribed_bytes(&self) -> usize {
        self.client.subscriptions.as_ref().map_or(0, |all| all.size_bytes)
    }

    /// In RESP2 a subscriber could not tell other replies from messages.
    fn only_listens(&self) -> bool {
        self.client.subscriptions.is_some() && self.client.protocol == Protocol::Resp2
    }

    pub fn has_stale_login(&self, node: &dyn NodeInfo) -> bool {
        self.client.credential.as_ref().is_some_and(|it| it.is_stale(node))
    }

    pub fn awaits_login(&self) -> bool {
        self.client.login == Login::Awaited
    }

    /// Roughly the memory that an unfinished block or command takes.
    pub fn size_bytes(&self) -> usize {
        self.block.as_ref().map_or(0, Block::size_bytes)
            + self.client.channel_list.as_ref().map_or(0, |it| it.size_bytes())
    }

    /// Whether the next command belongs to an `ASYNC` unit.
    pub fn is_async(&self) -> bool {
        self.tag.is_some()
    }

    /// What `command` must wait for, if it comes next.
    #[inline]
    pub fn turn_of(&self, command: &Command, args: Args) -> Option<Turn> {
        match (command.uses, &self.block, command.action) {
            (Uses::Login, ..) => Some(Turn::Alone),
            (_, None, _) if self.selection.is_pending() => Some(Turn::InOrder),
            // So no transaction is shared by the commands of two databases, and `CLIENT INFO` shows the right one.
            (_, None, Action::Control(Control::Select)) if !self.selection.is_named_by(args) => {
                Some(Turn::InOrder)
            }
            (Uses::EarlyState, ..) if scripts::acts_at_once(command.name, args) => Some(Turn::Now),
            (Uses::EarlyState, None, _) => Some(Turn::InOrder),
            (Uses::State, None, _) if self.is_async() => Some(Turn::Now),
            (_, Some(block), Action::Control(Control::Exec)) => block.first_deferred().map(|_| Turn::OfBlock),
            _ => None,
        }
    }

    /// Returns false if the budget has run out before this command, which has its turn, may be interpreted.
    pub fn prepare(&mut self, words: Args, node: &dyn NodeInfo, budget_bytes: &mut isize) -> bool {
        self.client.prepare(words, node, budget_bytes)
    }

    /// Plans the commands that the open block has deferred. Returns false if the budget runs out first.
    pub fn plan_deferred(&mut self, node: &dyn NodeInfo, budget_bytes: &mut isize) -> bool {
        while let Some(words) = self.block.as_ref().and_then(Block::first_deferred) {
            if !self.client.prepare(&raw(words).words, node, budget_bytes) {
                return false;
            }
            let words = self.block.as_mut().and_then(Block::take_deferred).expect("it is still there");
            let raw = raw(&words);
            self.queue(
                table::find(raw.words[0]).expect("only known commands are queued"),
                &raw.words[1..],
                node,
            );
            // The block may have refused it unrun.
            self.client.channel_list = None;
            *budget_bytes -= (raw.work_bytes() + self.take_formatting_bytes()) as isize;
        }
        true
    }

    /// The reply to a [`Work::Local`], unless the budget runs out first.
    pub fn answer_local(
        &mut self,
        words: &[Blob],
        node: &dyn NodeInfo,
        budget_bytes: &mut isize,
    ) -> Option<Encoded> {
        let Some(Action::Local(local)) = table::find(&words[0]).map(|command| command.action) else {
            unreachable!("it was queued as a local command")
        };
        let words = raw(words).words;
        self.prepare(&words, node, budget_bytes).then(|| {
            let reply = answer(local, &mut self.client, &words[1..], node, &mut self.written_bytes);
            *budget_bytes -= self.take_formatting_bytes() as isize;
            reply.map_or_else(|error| encode_error(&error), Encoded::from)
        })
    }

    /// The work of the replies that it has formatted since the last call.
    pub fn take_formatting_bytes(&mut self) -> usize {
        FORMATTING_FACTOR * std::mem::take(&mut self.written_bytes)
    }

    /// The unit that `raw`, which names `command`, completes. There is none for `ASYNC`, or in the midst of its block.
    pub fn interpret(
        &mut self,
        command: Option<&Command>,
        raw: &RawCommand,
        node: &dyn NodeInfo,
    ) -> Option<Unit> {
        let (name, args) = raw.words.split_first().map_or((&[][..], &[][..]), |(name, args)| (*name, args));
        (self.commands, self.last_command) = (self.commands + 1, command.map_or("NULL", |it| it.name));
        if self.selection.is_pending() && self.block.is_none() && command.is_some() {
            self.selection.settle();
        }
        self.commands_before_login = if self.awaits_login() { self.commands_before_login + 1 } else { 0 };
        if self.commands_before_login > MAX_COMMANDS_BEFORE_LOGIN {
            return Some(self.protocol_error(ProtocolError::Unauthenticated));
        }
        let permitted = match command {
            Some(command) => self.client.login.permits(command.name, command.needs),
            // An unauthenticated client is not even told which commands exist.
            None => self.client.login.check_done(),
        };
        let outcome = match (command, permitted.err().or_else(|| raw.oversized.clone())) {
            // A web page can make a browser post commands to a local port.
            (None, _) if is(name, "POST") || is(name, "Host:") => return Some(self.untagged(Work::Drop)),
            (_, Some(error)) => Err(error),
            (None, None) => Err(Error::unknown_command(name, args)),
            (Some(command), None) => self
                .admit(command, args, node)
                .and_then(|()| self.run(command, args, node))
                .and_then(|work| self.confine(work)),
        };
        let database = || self.block.as_ref().map_or(Some(self.unit_database()), Block::database);
        let error = outcome.as_ref().err();
        command.inspect(|it| self.auditor.on_command((&self.client, database), (it, args), error, node));
        if command.is_some_and(|command| command.name == "select") {
            match (&outcome, &self.block) {
                (Ok(_), None) => {}
                // It is only queued, and so ends a failure only by naming the database that stays selected if the block fails.
                (Ok(_), Some(_))
                    if matches!(parse_database(args[0], node), Ok(_) | Err(Error::Refused(_))) =>
                {
                    self.selection.has_failed &= !self.selection.is_named_by(args)
                }
                _ => self.selection.on_failed(args),
            }
        }
        let work = match outcome {
            Ok(work) => work,
            Err(Error::Protocol(error)) => return Some(self.protocol_error(error)),
            Err(error) => self.fail(command, error),
        };
        let within_unit = self.tag.is_some() && self.block.is_some();
        let mut work = work.filter(|_| !within_unit)?;
        // An `ASYNC` unit starts at once, and any other in its turn.
        if let (Work::Run(plan, format), Some(_)) = (&mut work, self.tag) {
            format.read_time(|| node.unix_us());
            if let Some(refusal) = plan.level_refusal(node) {
                work = Work::Reply(encode_error(&refusal));
            }
        }
        Some(Unit { work, tag: self.tag.take(), protocol: self.client.protocol })
    }

    /// Every transaction of the client passes here.
    #[inline]
    fn confine(&self, mut work: Option<Work>) -> Result<Option<Work>, Error> {
        if let (Some(acl), Some(Work::Run(plan, format))) = (self.client.login.acl(), &mut work) {
            permitted::confine(acl, plan, format)?;
        }
        Ok(work)
    }

    pub fn meter(&self) -> &Meter {
        &self.client.meter
    }

    /// The final unit of a connection after a protocol error.
    pub fn protocol_error(&self, error: ProtocolError) -> Unit {
        self.untagged(Work::Quit(encode_error(&error.into())))
    }

    fn untagged(&self, work: Work) -> Unit {
        Unit { work, tag: None, protocol: self.client.protocol }
    }

    fn admit(&self, command: &Command, args: Args, node: &dyn NodeInfo) -> Result<(), Error> {
        use Control::{Async, Discard, Exec, Multi, Quit, Reset};
        if self.lacks_multi
            && !matches!(command.action, Action::Control(Async | Discard | Exec | Quit | Reset))
        {
            return Err(Error::MultiMissing);
        }
        match (command.action, command.name) {
            (Action::Control(Exec), _) if self.block.is_some() => self.selection.check()?,
            // Were `MULTI` refused, the rest of its block would run singly after a `SELECT`.
            (Action::Control(Async | Discard | Exec | Multi | Quit | Reset), _) => {}
            // `SELECT` needs a login, and `redis-cli --pipe` waits for an `ECHO`.
            (_, "select" | "auth" | "hello" | "echo") => {}
            _ => self.selection.check()?,
        }
        if let Some(Tag { database: Some(database), .. }) = self.tag
            && !matches!(command.action, Action::Control(Async | Multi))
        {
            unless_unknown(selection::check_level(database, node.level()), node)?;
        }
        command.check_arity(args.len() + 1)?;
        self.client.login.acl().map_or(Ok(()), |acl| permitted::check_words(acl, command, args))?;
        if self.only_listens()
            && command.name != "ping"
            && !matches!(
                command.action,
                Action::Subscribe(_) | Action::Unsubscribe(_) | Action::Control(Quit | Reset)
            )
        {
            return Err(Error::Subscribed(command.name));
        }
        // A token belongs to a database. On a connection that has left that, a resend would run again.
        if matches!(command.action, Action::Control(Control::Select))
            && self.block.as_ref().is_some_and(Block::has_token)
            && selection::parse(args[0], Level::NEWEST).is_ok_and(|it| it != self.unit_database())
        {
            return Err(Error::Misplaced(
                "SELECT of another database".into(),
                "under ONCE; send it before MULTI",
            ));
        }
        let place = match (command.scope, self.block.is_some()) {
            (Scope::NotAsync | Scope::TopLevel, _) if self.tag.is_some() => "with ASYNC",
            (Scope::InBlock, false) => "outside MULTI",
            (Scope::OutsideBlock | Scope::TopLevel, true) => "inside MULTI",
            _ => return Ok(()),
        };
        Err(Error::Misplaced(command.name.to_ascii_uppercase(), place))
    }

    fn run(&mut self, command: &Command, args: Args, node: &dyn NodeInfo) -> Result<Option<Work>, Error> {
        let command = self.with_reach(command, node);
        if command.since > node.level() && !node.knows_level() {
            self.block.as_mut().ok_or_else(Error::level_is_unknown)?.queue(command.name, args, |plan| {
                plan.is_incomplete = true;
                Ok(Shape::Ok)
            });
            return Ok(Some(Work::Reply(QUEUED)));
        }
        Error::unless_active(command.since, node.level())?;
        if let Some(block) = self.block.as_mut().filter(|_| is_queued(command.action)) {
            if (command.uses == Uses::Nothing || scripts::acts_at_once(command.name, args))
                && block.first_deferred().is_none()
            {
                self.queue(command, args, node);
            } else {
                block.defer(command.name, args);
            }
            return Ok(Some(Work::Reply(QUEUED)));
        }
        Ok(Some(match command.action {
            Action::Data(_) | Action::Procedure(_) | Action::Publish(_) => {
                self.plan_alone(command, args, node)?
            }
            Action::Script(call) => {
                let mut plan = Plan::boxed(self.unit_database());
                let shape = scripts::plan(&mut plan, call.parse(args, self.client.login.role(), node)?)?;
                Work::Run(plan, ReplyFormat::Command(shape))
            }
            Action::Subscribe(kind) => {
                Work::Subscribe(Box::new(channels::subscribe(&mut self.client, command.name, kind, args)?))
            }
            Action::Unsubscribe(kind) => {
                Work::Subscribe(Box::new(channels::unsubscribe(&mut self.client, command.name, kind, args)))
            }
            Action::Local(_) if self.only_listens() && args.len() <= 1 => {
                let mut pong = Vec::new();
                Writer { bytes: &mut pong, protocol: Protocol::Resp2 }
                    .array(2)
                    .bulk("pong")
                    .bulk(args.first().copied().unwrap_or_default());
                Work::Reply(pong.into())
            }
            Action::Local(local) => match Topology::parse(command.name, args) {
                Some(topology) => Work::Topology(topology),
                None => {
                    match Inquiry::parse(command.name, args, &self.client)?.filter(|_| self.tag.is_none()) {
                        Some(inquiry) => Work::Inquiry(Box::new(inquiry)),
                        None if command.uses == Uses::State && !self.is_async() => {
                            Work::Local(copy_words(command.name, args))
                        }
                        None => Work::Reply(
                            answer(local, &mut self.client, args, node, &mut self.written_bytes)?.into(),
                        ),
                    }
                }
            },
            Action::Control(control) => return self.control(control, args, node),
        }))
    }

    /// `PUBSUB` covers all nodes, unless the client adds up the replies of their cluster ports. A token saves only the former.
    #[inline]
    fn with_reach<'c>(&mut self, command: &'c Command, node: &dyn NodeInfo) -> &'c Command {
        if !matches!(command.action, Action::Local(_)) || command.name != "pubsub" {
            return command;
        }
        let is_added_up =
            self.client.visible_shard.is_some() && !self.block.as_ref().is_some_and(Block::has_token);
        if is_added_up || node.level() < skein_data::Level::DATABASES {
            return command;
        }
        self.client.channel_list = None;
        &table::PUBSUB_OF_ALL
    }

    /// Plans a command that [is queued](is_queued), as the next of the open block.
    fn queue(&mut self, command: &Command, args: Args, node: &dyn NodeInfo) {
        let command = self.with_reach(command, node);
        let block = self.block.as_mut().expect("a block is open");
        match command.action {
            Action::Script(call) => {
                block.queue_script(call.parse(args, self.client.login.role(), node), args)
            }
            Action::Local(local) => block.queue_local(command.name, args, || {
                answer(local, &mut self.client, args, node, &mut self.written_bytes)
            }),
            Action::Control(Control::Unwatch) => block.queue(command.name, args, |_| Ok(Shape::Ok)),
            Action::Control(Control::Time) => block.queue_time(),
            Action::Control(Control::Select) => block.queue_select(args, |plan, selected| {
                let database = match parse_database(args[0], node) {
                    Err(Error::Refused(_)) => {
                        plan.is_incomplete = true;
                        return Ok(Shape::Ok);
                    }
                    parsed => parsed?,
                };
                // What follows an `ASYNC` block does not wait for it, and so must not depend on it.
                let is_lasting = self.tag.is_none() && database != *selected;
                *selected = database;
                Ok(if is_lasting { Shape::Select(self.selection.pending(), database) } else { Shape::Ok })
            }),
            _ => block.queue(command.name, args, |plan| add_steps(plan, command, args, node)),
        }
    }

    /// Makes a command a transaction of its own.
    fn plan_alone(&mut self, command: &Command, args: Args, node: &dyn NodeInfo) -> Result<Work, Error> {
        let mut plan = Plan::boxed(self.unit_database());
        plan.visible_shard = self.client.visible_shard.map(|shard| (shard, node.slot_map().clone()));
        let shape = add_steps(&mut plan, command, args, node)?;
        if let Some(parse) = command.waits {
            plan.waiting = parse(args)?.map(Box::new);
            if plan.waiting.is_some() && self.tag.is_some() {
                return Err(Error::Misplaced(
                    command.name.to_ascii_uppercase(),
                    "with ASYNC, where it cannot block",
                ));
            }
        }
        Ok(Work::Run(plan, ReplyFormat::Command(shape)))
    }

    fn control(&mut self, control: Control, args: Args, node: &dyn NodeInfo) -> Result<Option<Work>, Error> {
        Ok(Some(match (control, &mut self.block) {
            (Control::Async, block) => {
                let id = parse_integer(args[0]).and_then(|id| u64::try_from(id).ok());
                let (is_witnessed, options) = match &args[1..] {
                    [option, rest @ ..] if is(option, "WITNESSED") => (true, rest),
                    options => (false, options),
                };
                let database = match options {
                    [] => None,
                    // The unit must not run in another database, whatever is wrong.
                    [option, number] if is(option, "DB") => {
                        Some(selection::parse(number, Level::NEWEST).or(Err(ProtocolError::Async))?)
                    }
                    _ => return Err(Error::Arity("async")),
                };
                let id = id.filter(|_| block.is_none() && self.tag.is_none()).ok_or(ProtocolError::Async)?;
                self.tag = Some(Tag { id, is_witnessed, database });
                return Ok(None);
            }
            (Control::Multi, None) => {
                self.block = Some(Block::new(self.unit_database()));
                self.had_select_failed = self.selection.has_failed;
                Work::Reply(OK)
            }
            (Control::Multi, Some(_)) => self.non_fatal_error("MULTI calls can not be nested")?,
            (Control::Exec, None) if self.lacks_multi => {
                self.lacks_multi = false;
                // Not `EXECABORT`: the first copy of the block may have committed.
                Work::Unwatch(encode_error(&Error::Invalid("EXEC without MULTI")))
            }
            (Control::Discard, None) if self.lacks_multi => {
                self.lacks_multi = false;
                Work::Unwatch(OK)
            }
            (Control::Exec, block) => {
                match block.take().ok_or(Error::Invalid("EXEC without MULTI"))?.finish(args, node.level()) {
                    Ok((plan, format)) => Work::Run(plan, format),
                    Err(error) => Work::Unwatch(encode_error(&error)),
                }
            }
            (Control::Discard, block) => {
                block.take().ok_or(Error::Invalid("DISCARD without MULTI"))?;
                self.selection.has_failed = self.had_select_failed;
                Work::Unwatch(OK)
            }
            (Control::Watch, None) => conditions::watch(self.database(), args)
                .map_or_else(Work::FailWatch, |(plan, format)| Work::Run(plan, format)),
            (Control::Watch, Some(_)) => self.non_fatal_error("WATCH inside MULTI is not allowed")?,
            (Control::Unwatch, _) => Work::Unwatch(OK),
            (Control::Once, block) => {
                block.as_mut().expect("the table keeps ONCE inside blocks").queue_once(args, node)?;
                Work::Reply(QUEUED)
            }
            (Control::Outcome, _) => {
                let (plan, format) = conditions::outcome(self.unit_database(), args)?;
                Work::Run(plan, format)
            }
            (Control::Time, _) => Work::Run(Box::default(), ReplyFormat::Command(Shape::Time(0))),
            (Control::Select, _) => {
                self.selection.select(parse_database(args[0], node)?);
                Work::Reply(OK)
            }
            (Control::Reset, _) => self.reset(),
            (Control::Quit, _) => Work::Quit(OK),
        }))
    }

    fn reset(&mut self) -> Work {
        let was_subscribed = self.client.subscriptions.is_some();
        self.client.reset();
        (self.block, self.lacks_multi, self.selection) = (None, false, Selection::default());
        match was_subscribed {
            true => Work::Subscribe(Box::new(Change {
                client: self.client.id,
                kind: Kind::Channel,
                names: Vec::new(),
                effect: Effect::Reset,
                reply: RESET.into(),
            })),
            false => Work::Unwatch(RESET),
        }
    }

    /// An error that does not abort the open block in Redis. Under `ASYNC` the client would never see it, so there it
    /// does.
    fn non_fatal_error(&self, message: &'static str) -> Result<Work, Error> {
        let error = Error::Invalid(message);
        if self.tag.is_some() { Err(error) } else { Ok(Work::Reply(encode_error(&error))) }
    }

    /// Answers an invalid command, and makes the block or the `EXEC` that depends on it fail.
    fn fail(&mut self, command: Option<&Command>, error: Error) -> Option<Work> {
        self.client.channel_list = None;
        let is_denial = matches!(error, Error::Denied(..) | Error::NoPermission { .. });
        self.client.meter.add(Count::Denials, is_denial.into());
        let action = command.map(|command| command.action);
        let needs_block = command.is_some_and(|command| command.scope == Scope::InBlock);
        self.lacks_multi |= needs_block && self.block.is_none() && !self.awaits_login();
        Some(match &mut self.block {
            Some(_) if matches!(action, Some(Action::Control(Control::Exec))) => {
                self.block = None;
                // A block that is refused may have committed before, which `EXECABORT` would deny.
                Work::Unwatch(encode_error(&if matches!(error, Error::Refused(_)) {
                    error
                } else {
                    error.aborts()
                }))
            }
            Some(block) if self.tag.is_some() => {
                block.abort(error.aborts());
                return None;
            }
            Some(block) => {
                block.abort(Error::AbortedEarlier);
                Work::Reply(encode_error(&error))
            }
            None => match (action, &error) {
                // A `WATCH` without keys guards nothing, so the next `EXEC` may run.
                (Some(Action::Control(Control::Watch)), error @ Error::Arity(_)) => {
                    Work::Reply(encode_error(error))
                }
                (Some(Action::Control(Control::Watch)), _) => Work::FailWatch(error),
                (Some(Action::Control(Control::Exec)), Error::Denied(..)) => {
                    Work::Unwatch(encode_error(&error))
                }
                _ => Work::Reply(encode_error(&error)),
            },
        })
    }
}

fn parse_database(word: &[u8], node: &dyn NodeInfo) -> Result<Database, Error> {
    unless_unknown(selection::parse(word, node.level()), node)
}

/// Turns the lack of a level into a refusal, if the cluster may have it.
fn unless_unknown<T>(result: Result<T, Error>, node: &dyn NodeInfo) -> Result<T, Error> {
    match result {
        Err(Error::LevelNotActive { .. }) if !node.knows_level() => Err(Error::level_is_unknown()),
        other => other,
    }
}

fn raw(words: &[Blob]) -> RawCommand<'_> {
    RawCommand { words: words.iter().map(|word| &word[..]).collect(), oversized: None }
}

/// Whether such a command becomes part of an open block. The others steer it.
fn is_queued(action: Action) -> bool {
    !matches!(action, Action::Control(control) if !matches!(control, Control::Unwatch | Control::Time | Control::Select))
}

fn add_steps(plan: &mut Plan, command: &Command, args: Args, node: &dyn NodeInfo) -> Result<Shape, Error> {
    let first = plan.steps().len();
    let shape = match command.action {
        Action::Data(planner) => {
            plan.level = node.level();
            planner(plan, args)
        }
        Action::Procedure(parse) => procedure::plan(plan, (command.name, command.writes), node, parse, args),
        Action::Publish(kind) => channels::publish(plan, kind, args, 0),
        _ => unreachable!("{} has no steps", command.name),
    }?;
    plan.seed_tables(first, || (node.level() >= Level::FIXES).then(|| node.draw_secret()));
    Ok(shape)
}

fn answer(
    local: Local,
    client: &mut Client,
    args: Args,
    node: &dyn NodeInfo,
    work_bytes: &mut usize,
) -> Result<Vec<u8>, Error> {
    let mut reply = Vec::new();
    let out = Writer { bytes: &mut reply, protocol: client.protocol };
    local(&mut Context { client, node, out, work_bytes }, args)?;
    *work_bytes += reply.len();
    Ok(reply)
}

fn encode_error(error: &Error) -> Encoded {
    let mut text = Vec::new();
    // Errors look the same in both versions.
    Writer { bytes: &mut text, protocol: Protocol::Resp2 }.error(error);
    text.into()
}
