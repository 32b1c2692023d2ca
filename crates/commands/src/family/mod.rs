//! What each command does, by family. The table has checked the arity before any of this runs.

pub(crate) mod acl;
pub(crate) mod algebra;
pub(crate) mod bits;
pub(crate) mod blocking;
pub(crate) mod channel_list;
pub(crate) mod channels;
mod clients;
pub(crate) mod cluster;
mod collections;
pub(crate) mod conditions;
pub(crate) mod connection;
pub(crate) mod copy;
pub(crate) mod dump;
pub(crate) mod expiry;
pub(crate) mod field_expiry;
pub(crate) mod groups;
pub(crate) mod hashes;
pub(crate) mod hyperloglog;
pub(crate) mod inquiry;
pub(crate) mod inspect;
pub(crate) mod keys;
pub(crate) mod lists;
pub(crate) mod scan;
pub(crate) mod scripts;
pub(crate) mod server;
pub(crate) mod sets;
pub(crate) mod sort;
pub(crate) mod sorted_sets;
pub(crate) mod stream_info;
pub(crate) mod streams;
pub(crate) mod strings;

use skein_data::ShardId;

use crate::error::{Error, quote};
use crate::limits::AMPLE_BUDGET_BYTES;
use crate::login::{Credential, Login};
use crate::plan::is;
use crate::reply::Shape;
use crate::resp::{Protocol, Writer};
use crate::user_load::Meter;
use crate::{Args, NodeInfo};

/// The release of Redis whose replies Skein gives. Clients choose features by it.
const REDIS_VERSION: &str = "7.0.15";

/// The settings of a connection.
pub(crate) struct Client {
    pub id: u64,
    pub protocol: Protocol,
    pub login: Login,
    /// See [`Plan::visible_shard`](crate::plan::Plan::visible_shard).
    pub visible_shard: Option<ShardId>,
    pub name: String,
    /// `None` until it logs in, and on a node without users.
    pub credential: Option<Box<Credential>>,
    pub meter: Meter,
    /// Its name and its version.
    pub library: Option<Box<[String; 2]>>,
    /// `None` while it has none.
    pub subscriptions: Option<Box<channels::Subscriptions>>,
    /// What has been prepared for its next command.
    pub channel_list: Option<Box<channel_list::ChannelList>>,
    /// It is [told](crate::tell_of_lead) when the node begins or ceases to lead.
    pub follows_lead: bool,
}

impl Client {
    pub fn new(id: u64, login: Login) -> Self {
        Self {
            id,
            protocol: Protocol::default(),
            login,
            visible_shard: None,
            name: String::new(),
            credential: None,
            meter: Meter::default(),
            library: None,
            subscriptions: None,
            channel_list: None,
            follows_lead: false,
        }
    }

    /// Does the part of its next command that is too long for one go. Returns false if the command must wait for a new budget.
    pub fn prepare(&mut self, words: Args, node: &dyn NodeInfo, budget_bytes: &mut isize) -> bool {
        if *budget_bytes < AMPLE_BUDGET_BYTES && scripts::may_compile_long(words) {
            *budget_bytes = 0.min(*budget_bytes);
        }
        // An `ASYNC` command may overtake the one for which a list was begun.
        let has_list = self.channel_list.as_ref().is_some_and(|list| list.is_for(&words[1..]));
        if !has_list && is(words[0], "PUBSUB") && self.login != Login::Awaited {
            self.channel_list = channel_list::ChannelList::begin(&words[1..], node).map(Box::new);
        }
        self.channel_list.as_mut().is_none_or(|list| list.filter(budget_bytes)) && *budget_bytes > 0
    }

    pub fn user(&self) -> &str {
        self.credential.as_ref().map_or("default", |it| &it.user)
    }

    pub fn reset(&mut self) {
        *self = Self { visible_shard: self.visible_shard, ..Self::new(self.id, self.login.reset()) };
    }
}

/// The state available to a command that the node answers locally.
pub(crate) struct Context<'a> {
    pub client: &'a mut Client,
    pub node: &'a dyn NodeInfo,
    pub out: Writer<'a>,
    /// The work done besides writing the reply, as an equivalent number of bytes written.
    pub work_bytes: &'a mut usize,
}

/// A command with subcommands, each written as its full name and its arguments: `("client|id", "")`.
pub(crate) struct Subcommands {
    pub parent: &'static str,
    pub usages: &'static [(&'static str, &'static str)],
}

impl Subcommands {
    /// As [`fall_back`](Self::fall_back), for a command that is planned. The help is the same in RESP2 and RESP3.
    pub fn plan_fall_back(&self, word: &[u8]) -> Result<Shape, Error> {
        let mut help = Vec::new();
        self.fall_back(word, &mut Writer { bytes: &mut help, protocol: Protocol::default() })?;
        Ok(Shape::Written(help.into()))
    }

    /// Handles a subcommand that did not match: `HELP`, a wrong arity, or an unknown name.
    pub fn fall_back(&self, word: &[u8], out: &mut Writer) -> Result<(), Error> {
        let short = |name: &'static str| &name[self.parent.len() + 1..];
        if word.eq_ignore_ascii_case(b"help") {
            out.array(self.usages.len());
            for (name, args) in self.usages {
                out.bulk(format!("{} {} {args}", self.parent, short(name).to_ascii_uppercase()).trim_end());
            }
            return Ok(());
        }
        Err(match self.usages.iter().find(|(name, _)| word.eq_ignore_ascii_case(short(name).as_bytes())) {
            Some((name, _)) => Error::Arity(name),
            None => Error::UnknownSubcommand { parent: self.parent, name: quote(word) },
        })
    }
}
