//! What a client sends: a **unit** is a command, a script or a block, and many are made from one **shape**.
//!
//! A shape's words have markers. `<c>` is the client's number, and `<u>` the unit's. In a script, `<n>` is the number that it has taken from
//! the hot counter, `<m>` and `<k>` are that modulo 4 and 32, and `<h>` is 0, 1 or 2, by the last reply that it has [fed on](Use::Fed).

use std::rc::Rc;

use super::value::{Leeway, Value, encode};
use crate::enum_with_all::enum_with_all;

enum_with_all! {
    /// Where a row's command stands.
    pub(super) enum Form {
        Alone,
        Block,
        Script,
        ScriptInBlock,
        /// In a block that also has a script.
        BesideScript,
    }
}

/// What a script does with a call's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Use {
    Dropped,
    Returned,
    /// Both of these go on after an error.
    Caught,
    CaughtAndDropped,
    /// It gives `<h>`.
    Fed,
    /// It is `<n>`.
    Taken,
    /// It is the hot counter. By that and `<u>`, one script in three is sold out, and ends here.
    Gate,
}

/// When a script makes a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum When {
    Always,
    /// `<n>` is a multiple of this.
    Every(i64),
    /// `<h>` is not 0.
    Fed,
}

#[derive(Clone, Debug)]
pub(super) struct Call {
    pub words: Vec<String>,
    pub leeway: Leeway,
    pub reply: Use,
    pub when: When,
    /// It asks whether something with a short lifetime is still there, which the model cannot know.
    pub is_probe: bool,
}

#[derive(Clone, Debug)]
pub(super) enum Item {
    Command(Call),
    /// It returns its `<n>`, or -1 minus the counter if it is sold out, and then the replies that it keeps.
    Script(Vec<Call>),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Shape {
    /// The order that it belongs to.
    pub train: usize,
    /// The item that takes a number. A command that is alone has none.
    pub taker: Option<usize>,
    pub items: Vec<Item>,
    pub is_block: bool,
    /// Its script needs a background thread.
    pub is_slow: bool,
    /// The tag of its token.
    pub token: Option<String>,
    pub watched: Option<String>,
    /// A key that its `EXEC` requires to be missing.
    pub absent: Option<String>,
    /// The database of a command that is alone, if that is not its connection's.
    pub elsewhere: Option<u8>,
    /// The row that it was made for.
    pub row: Option<(&'static str, Form)>,
}

#[derive(Clone, Debug)]
pub(super) struct Unit {
    pub shape: Rc<Shape>,
    pub number: usize,
    pub client: usize,
    pub sent_us: u64,
    pub is_pipelined: bool,
    /// `None` if its connection ended first.
    pub reply: Option<Value>,
    pub answered_us: u64,
}

impl Call {
    pub fn new(words: &[&str], reply: Use) -> Self {
        let words = words.iter().map(|&word| word.into()).collect();
        Self { words, leeway: Leeway::None, reply, when: When::Always, is_probe: false }
    }

    fn lua(&self) -> String {
        let words = Vec::from_iter(self.words.iter().map(|word| lua_string(word))).join(",");
        let statement = match self.reply {
            Use::Dropped => format!("redis.call({words})"),
            Use::Returned => format!("out[#out+1]=redis.call({words})"),
            Use::Caught => format!("out[#out+1]=redis.pcall({words})"),
            Use::CaughtAndDropped => format!("redis.pcall({words})"),
            Use::Fed => format!("h=redis.call({words}) h=(type(h)=='number' and h or h and #h or 0)%3"),
            Use::Taken => format!("n=redis.call({words}) out[1]=n"),
            Use::Gate => format!(
                "n=tonumber(redis.call({words}) or 0) if (n+ARGV[2])%3==0 then out[1]=-1-n return out end n=0"
            ),
        };
        match self.when {
            When::Always => statement,
            When::Every(period) => format!("if n%{period}==0 then {statement} end"),
            When::Fed => format!("if h>0 then {statement} end"),
        }
    }
}

fn lua_string(word: &str) -> String {
    let escape = |it: char| if it.is_ascii_graphic() { it.into() } else { format!("\\{:03}", it as u8) };
    let markers = [
        ("<c>", "ARGV[1]"),
        ("<u>", "ARGV[2]"),
        ("<n>", "n"),
        ("<m>", "(n%4)"),
        ("<k>", "(n%32)"),
        ("<h>", "h"),
    ];
    let text = format!("'{}'", String::from_iter(word.chars().map(escape)));
    markers.iter().fold(text, |text, (marker, value)| text.replace(marker, &format!("'..{value}..'")))
}

impl Shape {
    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.items.iter().flat_map(|item| match item {
            Item::Command(call) => std::slice::from_ref(call),
            Item::Script(calls) => calls,
        })
    }

    /// Its commands, with the markers of client and unit still in them, and the place of the one that gets the unit's reply.
    pub fn commands(&self, home: u8) -> (Vec<Vec<String>>, usize) {
        let words = |words: &[&str]| Vec::from_iter(words.iter().map(|&word| word.to_owned()));
        let select = |database: u8| words(&["SELECT", &database.to_string()]);
        let mut commands = Vec::from_iter(self.watched.iter().map(|key| words(&["WATCH", key])));
        commands.extend(self.elsewhere.map(select));
        commands.extend(self.is_block.then(|| words(&["MULTI"])));
        commands.extend(self.token.iter().map(|tag| words(&["ONCE", &format!("{tag}<u>"), "SENT", "<s>"])));
        commands.extend(self.items.iter().map(|item| match item {
            Item::Command(call) => call.words.clone(),
            Item::Script(calls) => {
                let body = Vec::from_iter(calls.iter().map(Call::lua)).join(" ");
                let delay = if self.is_slow { "for _=1,3e5 do end " } else { "" };
                words(&[
                    "EVAL",
                    &format!("{delay}local n,h,out=0,0,{{0}} {body} return out"),
                    "0",
                    "<c>",
                    "<u>",
                ])
            }
        }));
        commands.extend(self.is_block.then(|| match &self.absent {
            Some(key) => words(&["EXEC", "NX", key]),
            None => words(&["EXEC"]),
        }));
        let answered = commands.len() - 1;
        commands.extend(self.elsewhere.map(|_| select(home)));
        (commands, answered)
    }
}

impl Unit {
    pub fn new(shape: &Rc<Shape>, number: usize, client: usize, sent_us: u64) -> Self {
        Self {
            shape: shape.clone(),
            number,
            client,
            sent_us,
            is_pipelined: false,
            reply: None,
            answered_us: u64::MAX,
        }
    }

    /// Replaces the markers that its client knows.
    pub fn fill(&self, word: &str) -> String {
        if !word.contains('<') {
            return word.into();
        }
        let numbers = [("<c>", self.client), ("<u>", self.number), ("<s>", self.sent_us as usize / 1_000)];
        numbers.iter().fold(word.into(), |word, (marker, number)| word.replace(marker, &number.to_string()))
    }

    pub fn encode(&self, command: &[String]) -> Vec<u8> {
        encode(&Vec::from_iter(command.iter().map(|word| self.fill(word))))
    }

    /// The command that asks how it has ended, if it has a token.
    pub fn outcome(&self) -> Option<Vec<String>> {
        let token = format!("{}<u>", self.shape.token.as_ref()?);
        Some(["OUTCOME", &token, "SENT", "<s>", "WITHREPLY"].map(|word| self.fill(word)).into())
    }

    /// The replies to its items.
    pub fn told(&self) -> &[Value] {
        let Some(reply) = &self.reply else { return &[] };
        match self.shape.is_block {
            true => reply.items().get(usize::from(self.shape.token.is_some())..).unwrap_or_default(),
            false => std::slice::from_ref(reply),
        }
    }

    /// The number that it was told, as a [script](Item::Script) returns it.
    pub fn taken(&self) -> Option<i64> {
        let reply = self.told().get(self.shape.taker?).filter(|reply| !reply.is_error())?;
        Some(reply.items().first().unwrap_or(reply).number())
    }

    /// A copy that was told only the replies to its probes, which are the bits of `found`.
    pub fn having_found(&self, mut found: i64) -> Self {
        let mut next = |call: &Call| {
            let bit = found & 1;
            found >>= i64::from(call.is_probe);
            Value::Integer(bit)
        };
        let mut told = Vec::from_iter(self.shape.token.as_ref().map(|_| Value::Nil));
        told.extend(self.shape.items.iter().map(|item| match item {
            Item::Command(call) => next(call),
            Item::Script(calls) => {
                let probes = calls.iter().filter(|call| call.is_probe).map(&mut next);
                Value::Array([Value::Nil].into_iter().chain(probes).collect())
            }
        }));
        let reply = if self.shape.is_block { Value::Array(told) } else { told.swap_remove(0) };
        Self { reply: Some(reply), ..self.clone() }
    }

    /// Whether it was told that nothing came of it, for a reason that the data need not show.
    pub fn is_refused(&self) -> bool {
        self.reply
            .as_ref()
            .is_some_and(|it| it.is_refusal() || (*it == Value::Nil && self.shape.watched.is_some()))
    }

    pub fn describe(&self, home: u8) -> String {
        let commands = self.shape.commands(home).0.into_iter().map(|words| self.fill(&words.join(" ")));
        let (number, client) = (self.number, self.client);
        let (sent_us, answered_us) = (self.sent_us, self.answered_us);
        format!(
            "unit {number} of client {client}, from {sent_us} to {answered_us} us: {:?} gets {:?}",
            Vec::from_iter(commands),
            self.reply
        )
    }
}
