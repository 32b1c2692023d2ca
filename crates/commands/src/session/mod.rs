//! The state machine of one client connection: which request runs next, and when to stop reading.

mod blocked;
mod clocks;
mod combine;
mod counting;
mod entry;
mod group_look;
mod lead;
mod overdue;
mod pace;
mod pages;
mod patience;
mod pipeline;
mod probation;
mod reading;
mod renewal;
mod reporting;
mod scripts;
mod sharing;
mod subscribed;
mod waiting;
mod warming;
mod watches;
mod window;
mod withheld;
mod witnessed;

use std::fmt::Display;

use skein_data::{Answer, AwaitedKey, Map, ShardId};

use self::counting::Counting;
pub use self::lead::tell_of_lead;
use self::pages::{Pages, is_page};
pub use self::patience::Patience;
use self::pipeline::Pipeline;
pub use self::scripts::SlowScript;
use self::scripts::{Need, Scripts};
use self::withheld::Withheld;
use crate::NodeInfo;
use crate::audit::Caller;
use crate::error::Error;
use crate::family::cluster::Topology;
use crate::interpreter::{Interpreter, Tag, Turn, Unit, Work};
use crate::limits::{
    MAX_ASYNC_MAPS, MAX_ASYNC_UNITS, MAX_PENDING_BYTES, MAX_UNREAD_OUTPUT_BYTES, PAUSE_OUTPUT_BYTES,
};
use crate::login::Login;
use crate::reply::{ReplyFormat, Shape};
use crate::resp::{Buffer, Protocol, Reader, Writer};
use crate::script::Attempt;
use crate::survey::Survey;
use crate::user_load::Count;

/// At most this much output is held back to be written together with an awaited answer.
const HELD_OUTPUT_BYTES: usize = 1 << 10;

/// A map of requests with a larger capacity than this is shrunk once it is mostly empty.
const KEPT_ASYNC_UNITS: usize = 256;

/// Names a request within its session. A script uses one for all its runs, `KEYS` for all its pages, and watches for all their renewals. No other is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

impl RequestId {
    /// Makes it the next one, and returns that.
    pub(crate) fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// What a session asks of its node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Run this transaction, which is never empty, and call [`Session::complete`].
    Run(Attempt),
    /// Have a background thread [run](SlowScript::run) the script, and call [`Session::slow_script_ran`]. Or refuse it
    /// with [`Session::complete`].
    RunSlow(Box<SlowScript>),
    /// Look up each shard's leader, and call [`Session::leaders_found`].
    FindLeaders,
    /// Find this out, and call [`Session::surveyed`].
    Survey(Survey),
    /// Call [`Session::end_wait`] once one of the keys may have what is wanted. Doing so too early is harmless.
    Wait {
        /// There may be none.
        keys: Vec<AwaitedKey>,
        /// The monotonic time at which the wait ends anyway.
        until_us: u64,
    },
    /// Hear the channels of these slots, and then call [`Session::on_listening`].
    Listen(Vec<std::ops::RangeInclusive<u16>>),
    /// Tell the leaders of these slots how many subscribers the node has now, and then call [`Session::on_counted`].
    Count(Vec<std::ops::RangeInclusive<u16>>),
}

/// An `ASYNC` unit that the node is working on.
struct AsyncUnit {
    tag: Tag,
    /// Its answer is unconfirmed, and from the leader of this term.
    term: Option<u64>,
    protocol: Protocol,
    size_bytes: usize,
    stamp_us: u64,
    command: &'static str,
    awaited: Awaited,
}

enum Awaited {
    Answer(ReplyFormat),
    Leaders(Topology),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// No more input will come. What is here still runs.
    InputEnded,
    /// No more requests are read. Those before still run.
    Finishing,
    /// Nothing more is run or written.
    Dropped,
}

/// The state of one connection.
///
/// After each call to [`receive`](Self::receive), [`end_input`](Self::end_input),
/// [`complete`](Self::complete), [`leaders_found`](Self::leaders_found) or [`consume`](Self::consume), or
/// after a batch of them, call [`poll_request`](Self::poll_request) until it returns `None`. Then write
/// [`output`](Self::output), and read only if [`wants_input`](Self::wants_input).
pub struct Session {
    reader: Reader,
    interpreter: Interpreter,
    /// Set while the next command of the input waits for this.
    awaited_turn: Option<Turn>,
    /// A request that has been started, and is not ready to leave.
    counting: Option<Box<Counting>>,
    pipeline: Pipeline,
    pipeline_request: Option<RequestId>,
    async_units: Map<RequestId, AsyncUnit>,
    async_bytes: usize,
    scripts: Scripts,
    pages: Pages,
    /// Its requests that wait, and are not refused.
    pub patience: Patience,
    /// How many of the `ASYNC` units wait for the slot map.
    async_topology_queries: usize,
    last_id: RequestId,
    output: Buffer,
    withheld: Withheld,
    /// A request or an `ASYNC` unit has been answered since the output was last written in full.
    has_answer: bool,
    phase: Phase,
    has_read_a_request: bool,
}

impl Session {
    /// A new connection.
    pub fn new(caller: impl Into<Caller>) -> Self {
        Self {
            reader: Reader::default(),
            interpreter: Interpreter::new(caller.into(), Login::Unneeded),
            awaited_turn: None,
            counting: None,
            pipeline: Pipeline::default(),
            pipeline_request: None,
            async_units: Map::default(),
            async_bytes: 0,
            scripts: Scripts::default(),
            pages: Pages::default(),
            patience: Patience::default(),
            async_topology_queries: 0,
            last_id: RequestId(0),
            output: Buffer::default(),
            withheld: Withheld::default(),
            has_answer: false,
            phase: Phase::Open,
            has_read_a_request: false,
        }
    }

    /// A new connection that may do nothing until it has logged in, by [`NodeInfo::authenticate`].
    pub fn locked(caller: impl Into<Caller> + Copy) -> Self {
        Self { interpreter: Interpreter::new(caller.into(), Login::Awaited), ..Self::new(caller) }
    }

    /// Has `SCAN`, `KEYS`, `RANDOMKEY` and `DBSIZE` cover only this shard's share of the slots. A Redis Cluster client sends those to every
    /// shard, and combines the replies.
    pub fn show_only_shard(&mut self, shard: ShardId) {
        self.interpreter.show_only_shard(shard);
    }

    /// Whether the client has yet to log in.
    pub fn awaits_login(&self) -> bool {
        self.interpreter.awaits_login()
    }

    /// Sets the **stamp** of the input that follows: a monotonic time at which the client had not given it up.
    pub fn set_stamp(&mut self, stamp_us: u64) {
        if self.phase == Phase::Open {
            self.reader.set_stamp(stamp_us);
        }
    }

    /// Takes bytes from the client.
    pub fn receive(&mut self, bytes: &[u8]) {
        if self.phase == Phase::Open {
            self.reader.receive(bytes);
            self.interpreter.meter().add(Count::InputBytes, bytes.len() as u64);
        }
    }

    /// Notes that the client has shut its side. Its complete requests are still run and answered.
    pub fn end_input(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::InputEnded;
        }
    }

    /// Has its pipeline refuse every write without a token that has yet to start.
    pub fn refuse_writes(&mut self, why: &'static str) {
        self.pipeline.refusal = Some(why);
    }

    /// Whether to read from the client. The input stays bounded only if this is heeded before every read.
    pub fn wants_input(&self) -> bool {
        self.phase == Phase::Open && self.has_room() && self.reader.wants_input()
    }

    /// Whether the connection is to be closed as soon as its output has been written.
    pub fn is_closing(&self) -> bool {
        let exhausted = match self.phase {
            Phase::Open => false,
            Phase::InputEnded => self.reader.is_starved(),
            Phase::Finishing => true,
            Phase::Dropped => return true,
        };
        exhausted && self.pipeline.len() == 0 && self.async_units.is_empty()
    }

    /// Whether the client is between two pieces of work, so that it would lose nothing with its connection.
    pub fn is_idle(&self) -> bool {
        let is_waiting = self.pipeline.len() > 0 || !self.async_units.is_empty();
        !is_waiting && self.buffered_bytes() == 0 && self.interpreter.is_between_units()
    }

    /// How many of its requests the node is working on.
    pub fn requests(&self) -> usize {
        self.async_units.len() + usize::from(self.pipeline_request.is_some())
    }

    /// Whether it may have received a command that it has not answered.
    pub fn has_commands(&self) -> bool {
        self.pipeline.len() > 0 || !self.async_units.is_empty() || !self.reader.is_starved()
    }

    /// Whether it has more than one command to answer in order. A refusal of the first is then followed by more requests.
    pub fn has_queued_commands(&self) -> bool {
        self.pipeline.len() + usize::from(self.awaited_turn.is_some()) > 1
    }

    /// The bytes to write to the client.
    pub fn output(&self) -> &[u8] {
        self.output.unread()
    }

    /// Whether the output should be held back and written together with the awaited answer. This saves both sides a
    /// system call and a wake-up for the `QUEUED` replies of a block that arrived in one piece.
    pub fn output_can_wait(&self) -> bool {
        self.pipeline.runs_a_block()
            && self.async_units.is_empty()
            && !self.has_answer
            && self.output().len() <= HELD_OUTPUT_BYTES
    }

    /// Notes that the first `count` bytes of the output were written.
    pub fn consume(&mut self, count: usize) {
        self.output.consume(count);
        self.interpreter.meter().add(Count::OutputBytes, count as u64);
        self.has_answer &= !self.output().is_empty();
    }

    /// Roughly the memory held for unparsed input, an open block, watches, pending requests and unread output.
    pub fn buffered_bytes(&self) -> usize {
        let preparing =
            self.interpreter.size_bytes() + self.withheld.size_bytes() + self.pipeline.watched_bytes();
        self.reader.buffered_bytes() + preparing + self.pending_bytes() + self.output().len()
    }

    /// The memory that its buffers, subscriptions and blocked command take beside [that](Self::buffered_bytes), beyond the little that any session keeps.
    pub fn spare_bytes(&self) -> usize {
        let blocked_bytes = self.pipeline.blocked.as_ref().map_or(0, |blocked| blocked.size_bytes);
        self.reader.spare_bytes()
            + self.output.spare_bytes()
            + self.interpreter.subscribed_bytes()
            + blocked_bytes
    }

    /// The next thing for the node to do. Commands that need no shard are answered on the way.
    pub fn poll_request(&mut self, node: &impl NodeInfo) -> Option<(RequestId, Request)> {
        self.poll_request_within(node, &mut { isize::MAX })
    }

    /// Like [`poll_request`](Self::poll_request), but with a work budget, for a thread that serves many connections.
    /// The work done, in bytes copied, is subtracted from `budget_bytes`. If that is used up, the caller must poll
    /// again with a new budget, even if no new input arrives.
    pub fn poll_request_within(
        &mut self,
        node: &impl NodeInfo,
        budget_bytes: &mut isize,
    ) -> Option<(RequestId, Request)> {
        if let Some(request) = self.pages.poll() {
            self.patience.on_next_page(&request);
            return Some(request);
        }
        if let Some(request) = self.poll_renewal(node) {
            return Some(request);
        }
        loop {
            let need = self.scripts.poll(node, budget_bytes);
            self.scripts.denied.drain(..).for_each(|call| self.interpreter.audit_denied_call(call, node));
            match need {
                Some((id, Need::Request(request))) => {
                    if let Request::Run(attempt) = &request {
                        self.interpreter.audit_script(&attempt.transaction, node);
                    }
                    return Some((id, request));
                }
                Some((id, Need::Reply(answer))) => self.reply(id, &answer),
                Some((id, Need::Split)) => {
                    self.patience.forget(id);
                    self.pipeline_request = None;
                    self.pipeline.split();
                }
                None => match self.patience.take_due(budget_bytes).or_else(|| {
                    let request = self.next_counted_request(node, budget_bytes)?;
                    let has_token =
                        || self.pipeline_request == Some(request.0) && self.pipeline.runs_a_token();
                    let named = self.async_units.get(&request.0).and_then(|unit| unit.tag.database);
                    self.patience.on_request(
                        &request,
                        named.unwrap_or(self.interpreter.database()),
                        has_token,
                    );
                    Some(request)
                }) {
                    None if *budget_bytes <= 0 => return None,
                    Some((id, Request::Run(Attempt { transaction, .. })))
                        if transaction.scripts().next().is_some() =>
                    {
                        let limits = (self.interpreter.visible_shard(), self.pipeline.clocks.most_exact());
                        self.scripts.start(id, transaction, limits, node);
                    }
                    Some((id, Request::Run(mut attempt))) => {
                        if self.pipeline_request != Some(id) || !self.pipeline.clocks.is_trying {
                            attempt.transaction.fail_if_two_clocks(node.slot_map());
                        }
                        return Some((id, Request::Run(attempt)));
                    }
                    other => {
                        self.scripts.legacy = Default::default();
                        return other;
                    }
                },
            }
        }
    }

    fn next_counted_request(
        &mut self,
        node: &impl NodeInfo,
        budget_bytes: &mut isize,
    ) -> Option<(RequestId, Request)> {
        if self.counting.is_none() {
            match self.next_request(node, budget_bytes)? {
                (id, Request::Run(attempt)) if Counting::is_needed_by(&attempt.transaction, node) => {
                    self.counting = Some(Box::new(Counting::new(id, attempt.transaction)));
                }
                other => return Some(other),
            }
        }
        let counted = self.counting.take_if(|counting| counting.finish(node, budget_bytes))?;
        Some((counted.id, Request::Run(counted.transaction.into())))
    }

    fn next_request(
        &mut self,
        node: &impl NodeInfo,
        budget_bytes: &mut isize,
    ) -> Option<(RequestId, Request)> {
        loop {
            // Reading comes first, so that as much of a pipeline as possible can be merged.
            while !self.pipeline.is_ready()
                && let Some(unit) = self.next_unit(node, budget_bytes)
            {
                if let Some(request) = self.accept(unit) {
                    return Some(request);
                }
            }
            if *budget_bytes <= 0 || self.phase == Phase::Dropped || self.output().len() >= PAUSE_OUTPUT_BYTES
            {
                return None;
            }
            if let Some(work) = self.pipeline.first_work()
                && let Work::Local(words) = work
            {
                *work = Work::Reply(self.interpreter.answer_local(words, node, budget_bytes)?);
            }
            let waiting = self.pipeline.len();
            self.pipeline.clocks.is_patient = !self.interpreter.database().is_zero();
            if let Some(request) = self.pipeline.advance(node, &mut self.output) {
                let id = self.last_id.advance();
                self.pipeline_request = Some(id);
                if let Request::Run(Attempt { transaction, .. }) = &request {
                    *budget_bytes -= transaction.size_bytes() as isize;
                }
                return Some((id, request));
            }
            if self.pipeline.len() == waiting {
                return None;
            }
        }
    }

    /// The oldest [stamp](Self::set_stamp) of the commands in this [`Request::Run`]. A command has that of its last byte, and
    /// keeps it however often it is merged or run again.
    pub fn stamp_us(&self, id: RequestId) -> u64 {
        let unit = self.async_units.get(&id).map(|unit| unit.stamp_us);
        let unit = unit.or((id == RequestId::RENEWAL).then_some(0));
        unit.or_else(|| self.pipeline.stamp_us()).expect("the request has yet to be completed")
    }

    /// Notes that a [`Request::Run`] is about to be [completed](Self::complete) with a refusal for its age.
    pub fn on_late(&mut self, id: RequestId) {
        self.scripts.on_late(id);
    }

    /// Notes that a [`Request::Run`] is about to be [completed](Self::complete) with a refusal by a shard whose disks are full.
    pub fn on_full_shard(&mut self, id: RequestId) {
        self.scripts.on_full_shard(id);
        self.stop_blocking(id);
    }

    /// Notes that a [`Request::Run`] is about to be refused, and has [lapsed](Attempt::lapse_us).
    pub fn on_lapsed(&mut self, id: RequestId) {
        self.scripts.on_lapsed(id);
    }

    /// Takes the answer to a [`Request::Run`], or the reason why it was not and never will be applied.
    pub fn complete(&mut self, id: RequestId, answer: Result<Answer, impl Display>) {
        self.interpreter.meter().add(Count::Transactions, 1);
        let answer = answer.map_err(|refusal| Error::Refused(refusal.to_string()));
        if let Some(answer) = self.scripts.on_answer(id, answer) {
            self.reply(id, &answer);
        }
    }

    /// Takes back a [`Request::RunSlow`] that has been run.
    pub fn slow_script_ran(&mut self, id: RequestId, script: SlowScript) {
        if self.phase != Phase::Dropped {
            self.scripts.on_slow_run(id, script);
        }
    }

    fn reply(&mut self, id: RequestId, answer: &Result<Answer, Error>) {
        if id == RequestId::RENEWAL {
            return self.end_renewal(answer);
        }
        if matches!(answer, Err(Error::Refused(_))) && self.patience.absorbs_refusal(id) {
            return;
        }
        if is_page(answer) || self.pages.total_bytes > 0 {
            let format = match self.async_units.get_mut(&id) {
                Some(AsyncUnit { awaited: Awaited::Answer(format), .. }) => Some(format),
                _ => self.pipeline.awaited_format(),
            };
            if let Some(ReplyFormat::Command(Shape::Keys(scan))) = format
                && !self.pages.on_answer(id, scan, answer)
            {
                return;
            }
        }
        self.finish_request(id, |unit, output, pipeline| match unit {
            None => pipeline.complete(answer, output),
            Some(AsyncUnit { tag, term, protocol, awaited: Awaited::Answer(format), .. }) => {
                let out = &mut Writer { bytes: output.tail(), protocol };
                let out =
                    if let Some(term) = term { out.tag_unconfirmed(tag.id, term) } else { out.tag(tag.id) };
                crate::layout::write(&format, answer, out);
            }
            Some(_) => panic!("{id:?} is not for a transaction"),
        });
    }

    /// Ends a [`Request::FindLeaders`], with whatever `node` knows by now.
    pub fn leaders_found(&mut self, id: RequestId, node: &impl NodeInfo) {
        self.finish_request(id, |unit, output, pipeline| match unit {
            None => pipeline.write_topology(node, output),
            Some(AsyncUnit { tag, protocol, awaited: Awaited::Leaders(topology), .. }) => {
                topology.write(node, Writer { bytes: output.tail(), protocol }.tag(tag.id));
            }
            Some(_) => panic!("{id:?} is for a transaction"),
        });
    }

    /// Has `answer` write the reply to a request, which belongs to an `ASYNC` unit or else to the pipeline.
    fn finish_request(
        &mut self,
        id: RequestId,
        answer: impl FnOnce(Option<AsyncUnit>, &mut Buffer, &mut Pipeline),
    ) {
        if self.phase == Phase::Dropped {
            return;
        }
        self.patience.forget(id);
        let unit = self.async_units.remove(&id);
        shrink_if_sparse(&mut self.async_units);
        match &unit {
            Some(unit) => {
                self.async_bytes -= unit.size_bytes;
                self.async_topology_queries -= usize::from(matches!(unit.awaited, Awaited::Leaders(_)));
            }
            None => assert_eq!(self.pipeline_request.take(), Some(id), "each request is completed once"),
        }
        answer(unit, &mut self.output, &mut self.pipeline);
        self.has_answer = true;
        if self.output().len() > MAX_UNREAD_OUTPUT_BYTES {
            self.disconnect();
        }
    }

    fn disconnect(&mut self) {
        *self = Self { phase: Phase::Dropped, ..Self::new(0) };
    }

    fn pending_bytes(&self) -> usize {
        self.async_bytes
            + self.pipeline.size_bytes()
            + self.patience.size_bytes
            + self.scripts.fetched_bytes
            + self.pages.total_bytes
    }

    fn has_room(&self) -> bool {
        self.async_units.len() < MAX_ASYNC_UNITS
            && self.async_topology_queries < MAX_ASYNC_MAPS
            && !self.pipeline.is_full()
            && self.pending_bytes() < MAX_PENDING_BYTES
            && self.output().len() < PAUSE_OUTPUT_BYTES
    }

    fn accept(&mut self, Unit { work, tag, protocol }: Unit) -> Option<(RequestId, Request)> {
        match (work, tag) {
            (Work::Drop, _) => self.disconnect(),
            (work, Some(tag)) => return self.start_async(work, tag, protocol),
            (work, None) if self.withheld.takes(&work, &self.interpreter) => {}
            (work, None) => {
                if matches!(work, Work::Quit(_)) {
                    self.phase = Phase::Finishing;
                }
                let (command, stamp_us) = (self.interpreter.last_command, self.reader.stamp_us());
                if let Some(replies) = self.withheld.release() {
                    self.pipeline.push((command, replies), protocol, stamp_us, &mut self.output);
                }
                self.pipeline.push((command, work), protocol, stamp_us, &mut self.output);
            }
        }
        None
    }

    /// Starts an `ASYNC` unit. It does not wait for the pipeline, and ignores the watched keys.
    fn start_async(&mut self, work: Work, tag: Tag, protocol: Protocol) -> Option<(RequestId, Request)> {
        let size_bytes = work.size_bytes();
        let (request, awaited) = match work {
            Work::Run(plan, format) if !plan.is_empty() => {
                (Request::Run(plan.transaction.into()), Awaited::Answer(format))
            }
            Work::Topology(topology) => (Request::FindLeaders, Awaited::Leaders(topology)),
            local => {
                self.has_answer = true;
                let mut out = Writer { bytes: self.output.tail(), protocol };
                match local {
                    Work::Run(_, format) => format.write_commit(&[], out.tag(tag.id)),
                    Work::Reply(text) | Work::Unwatch(text) => _ = out.tag(tag.id).raw(&text),
                    Work::FailWatch(error) => _ = out.tag(tag.id).error(&error),
                    Work::Topology(_)
                    | Work::Inquiry(_)
                    | Work::Local(_)
                    | Work::Subscribe(_)
                    | Work::Quit(_)
                    | Work::Drop => {
                        unreachable!("these never wait here")
                    }
                }
                return None;
            }
        };
        let id = self.last_id.advance();
        self.async_bytes += size_bytes;
        self.async_topology_queries += usize::from(matches!(awaited, Awaited::Leaders(_)));
        self.async_units.insert(
            id,
            AsyncUnit {
                tag,
                term: None,
                protocol,
                size_bytes,
                stamp_us: self.reader.stamp_us(),
                awaited,
                command: self.interpreter.last_command,
            },
        );
        Some((id, request))
    }
}

fn shrink_if_sparse<T>(requests: &mut Map<RequestId, T>) {
    if requests.capacity() > KEPT_ASYNC_UNITS.max(8 * requests.len()) {
        requests.shrink_to(2 * requests.len());
    }
}
