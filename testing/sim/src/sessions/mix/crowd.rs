//! The clients' connections, and all that has been sent on them.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use skein_protocol::NodeId;

use super::unit::{Shape, Unit};
use super::value::{Value, encode};
use crate::sessions::{Connection, Sessions};
use crate::world::{Topic, World};

/// One connection of a client.
pub(super) struct Line {
    node: NodeId,
    connection: Connection,
    /// How many commands it has sent.
    commands: usize,
    /// Its units, in order.
    pub units: Vec<usize>,
    /// Those that have no reply yet, each with the numbers of its commands, and of the one that gets its reply.
    awaited: VecDeque<(usize, Range<usize>, usize)>,
}

pub(super) struct Crowd {
    pub sessions: Sessions,
    home: u8,
    pub lines: Vec<Line>,
    /// By their numbers, which begin at 1.
    units: Vec<Unit>,
}

impl Crowd {
    pub fn new(home: u8) -> Self {
        Self { sessions: Sessions::default(), home, lines: Vec::new(), units: Vec::new() }
    }

    /// Returns the new line's number.
    pub fn connect(&mut self, world: &World, node: NodeId) -> usize {
        let connection = self.sessions.connect(world, node);
        self.lines.push(Line { node, connection, commands: 0, units: Vec::new(), awaited: VecDeque::new() });
        self.say(self.lines.len() - 1, &["SELECT", &self.home.to_string()]);
        self.lines.len() - 1
    }

    pub fn unit(&self, number: usize) -> &Unit {
        &self.units[number - 1]
    }

    pub fn units(&self) -> &[Unit] {
        &self.units
    }

    /// Sends a command that is no unit.
    pub fn say(&mut self, line: usize, words: &[impl AsRef<str>]) {
        self.write(line, &encode(words));
    }

    fn write(&mut self, line: usize, command: &[u8]) {
        let line = &mut self.lines[line];
        self.sessions.send_bytes(line.connection, command);
        line.commands += 1;
    }

    /// Sends a unit, and returns its number.
    pub fn send(
        &mut self,
        world: &mut World,
        (line, client): (usize, usize),
        shape: &Rc<Shape>,
        is_pipelined: bool,
    ) -> usize {
        let number = self.units.len() + 1;
        let unit = Unit { is_pipelined, ..Unit::new(shape, number, client, world.now_us()) };
        let ((commands, answered), first) = (shape.commands(self.home), self.lines[line].commands);
        commands.iter().for_each(|command| self.write(line, &unit.encode(command)));
        let line = &mut self.lines[line];
        world.trace(line.node, Topic::Client, || format!("is sent {}", unit.describe(self.home)));
        line.awaited.push_back((number, first..line.commands, first + answered));
        line.units.push(number);
        self.units.push(unit);
        number
    }

    pub fn replies(&self, line: usize) -> impl ExactSizeIterator<Item = Value> {
        self.sessions.replies(self.lines[line].connection).iter().map(|it| Value::take(&mut &it.bytes[..]))
    }

    /// How many commands it has sent.
    pub fn sent(&self, line: usize) -> usize {
        self.lines[line].commands
    }

    pub fn has_ended(&self, line: usize) -> bool {
        self.sessions.has_ended(self.lines[line].connection)
    }

    pub fn is_waiting(&self, line: usize) -> bool {
        self.replies(line).len() < self.lines[line].commands && !self.has_ended(line)
    }

    pub fn oldest_awaited(&self) -> Option<&Unit> {
        let waiting = (0..self.lines.len()).filter(|&line| self.is_waiting(line));
        waiting.filter_map(|line| Some(self.lines[line].awaited.front()?.0)).min().map(|it| self.unit(it))
    }

    /// Gives the units their replies. A refused `WATCH` stands for the reply of its block.
    pub fn collect(&mut self, world: &mut World) {
        for line in &mut self.lines {
            let replies = self.sessions.replies(line.connection);
            while let Some((number, commands, answered)) =
                line.awaited.pop_front_if(|it| it.2 < replies.len())
            {
                let value = |at: usize| Value::take(&mut &replies[at].bytes[..]);
                let (unit, first, reply) =
                    (&mut self.units[number - 1], value(commands.start), value(answered));
                let reply = if first.is_refusal() && reply.is_error() { first } else { reply };
                world.trace(line.node, Topic::Client, || format!("answers unit {number}: {reply:?}"));
                (unit.reply, unit.answered_us) = (Some(reply), replies[answered].at_us);
            }
        }
    }
}
