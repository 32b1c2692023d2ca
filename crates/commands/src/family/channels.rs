//! `PUBLISH`, `SUBSCRIBE` and their relatives.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use skein_data::{Acl, Blob, Glob, Key, Op, Publication, Publish, Question};

use super::scan::pattern;
use super::{Client, Context, Subcommands};
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, name, value};
use crate::reply::Shape;
use crate::resp::Writer;
use crate::subscribers::Kind;

const PUBSUB: Subcommands = Subcommands {
    parent: "PUBSUB",
    usages: &[
        ("pubsub|channels", "[<pattern>]"),
        ("pubsub|numsub", "[<channel> ...]"),
        ("pubsub|numpat", ""),
        ("pubsub|shardchannels", "[<pattern>]"),
        ("pubsub|shardnumsub", "[<channel> ...]"),
    ],
};

/// About what a subscription takes besides its name.
const SUBSCRIPTION_BYTES: usize = 256;
const MAX_CHANNELS: usize = 100_000;
/// Every message is matched against each.
const MAX_PATTERNS: usize = 1_000;

fn subscription_bytes(kind: Kind, name: &[u8]) -> usize {
    SUBSCRIPTION_BYTES + name.len() + if kind == Kind::Pattern { size_of::<Glob>() } else { 0 }
}

/// What a connection has subscribed to, or is subscribing to.
#[derive(Default)]
pub(crate) struct Subscriptions {
    /// For each [`Kind`].
    names: [BTreeSet<Blob>; 3],
    pub size_bytes: usize,
}

/// A change of subscriptions.
pub(crate) struct Change {
    pub client: u64,
    pub kind: Kind,
    pub names: Vec<Blob>,
    pub effect: Effect,
    pub reply: Vec<u8>,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Effect {
    /// With the list of a restricted user.
    Add(Option<Arc<Acl>>),
    Remove,
    /// It leaves none of any kind.
    RemoveLast,
    /// The same for `RESET`, which also ends watches.
    Reset,
    /// It has been made, and its reply waits until the channels' leaders know. So do the messages that come meanwhile.
    Confirm {
        has_added: bool,
        /// The size of those messages.
        held_bytes: usize,
    },
}

impl Change {
    pub fn adds(&self) -> bool {
        matches!(self.effect, Effect::Add(_))
    }

    pub fn size_bytes(&self) -> usize {
        2 * self.reply.len() + size_of_val(&self.names[..])
    }

    /// Those of its channels, in order and without overlaps.
    pub fn slots(&self) -> Vec<RangeInclusive<u16>> {
        let bounds = BTreeSet::from_iter(self.names.iter().map(|name| self.kind.slots(name).into_inner()));
        // A name stands for one slot, or for all.
        let widest = bounds.iter().find(|(first, last)| first < last);
        let needed = bounds.iter().filter(|&own| widest.is_none_or(|all| all == own));
        needed.map(|&(first, last)| first..=last).collect()
    }
}

impl Subscriptions {
    pub fn counts(&self) -> [usize; 3] {
        self.names.each_ref().map(BTreeSet::len)
    }

    fn confirm(&self, command: &str, kind: Kind, name: Option<&Blob>, out: &mut Writer) {
        let [channels, patterns, sharded] = self.counts();
        out.push(3).bulk(command);
        match name {
            Some(name) => out.bulk(name),
            None => out.null(),
        };
        out.integer(if kind == Kind::Sharded { sharded } else { channels + patterns });
    }
}

pub fn subscribe(client: &mut Client, command: &str, kind: Kind, args: Args) -> Result<Change, Error> {
    let parse = |word: &&[u8]| if kind == Kind::Pattern { pattern(word) } else { name(word) };
    let names = args.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
    let had = client.subscriptions.as_ref().map(|all| &all.names[kind as usize]);
    let new = BTreeSet::from_iter(names.iter().filter(|name| had.is_none_or(|had| !had.contains(*name))));
    if had.map_or(0, BTreeSet::len) + new.len()
        > if kind == Kind::Pattern { MAX_PATTERNS } else { MAX_CHANNELS }
    {
        return Err(Error::Invalid("too many subscriptions: the limit is 100000 channels and 1000 patterns"));
    }
    let (all, mut reply) = (client.subscriptions.get_or_insert_default(), Vec::new());
    for name in &names {
        if all.names[kind as usize].insert(name.clone()) {
            all.size_bytes += subscription_bytes(kind, name);
        }
        all.confirm(command, kind, Some(name), &mut Writer { bytes: &mut reply, protocol: client.protocol });
    }
    Ok(Change { client: client.id, kind, names, effect: Effect::Add(client.login.acl().cloned()), reply })
}

pub fn unsubscribe(client: &mut Client, command: &str, kind: Kind, args: Args) -> Change {
    let (all, mut reply) = (client.subscriptions.get_or_insert_default(), Vec::new());
    let out = &mut Writer { bytes: &mut reply, protocol: client.protocol };
    let names = match args {
        [] => Vec::from_iter(all.names[kind as usize].iter().cloned()),
        _ => args.iter().map(|word| value(word)).collect(),
    };
    for name in &names {
        if all.names[kind as usize].remove(name) {
            all.size_bytes -= subscription_bytes(kind, name);
        }
        all.confirm(command, kind, Some(name), out);
    }
    if names.is_empty() {
        all.confirm(command, kind, None, out);
    }
    let is_last = client.subscriptions.take_if(|all| all.size_bytes == 0).is_some();
    Change {
        client: client.id,
        kind,
        names,
        effect: if is_last { Effect::RemoveLast } else { Effect::Remove },
        reply,
    }
}

/// It replies `receivers`. For a client's own command that is 0 here, and the channel's leader counts them.
pub fn publish(plan: &mut Plan, kind: Kind, args: Args, receivers: u32) -> Result<Shape, Error> {
    if Publication::is_key_event(args[0], kind == Kind::Sharded) {
        return Err(Error::Invalid("shard channels that begin with __keyevent@ are reserved"));
    }
    let publish = Publish { message: value(args[1]), is_sharded: kind == Kind::Sharded, receivers };
    plan.push_key(Key::data(name(args[0])?), Op::Publish(Box::new(publish))).map(|()| Shape::First)
}

pub fn write_message(publication: &Publication, pattern: Option<&Blob>, out: &mut Writer) {
    match pattern {
        Some(pattern) => out.push(4).bulk("pmessage").bulk(pattern),
        None => out.push(3).bulk(if publication.is_sharded { "smessage" } else { "message" }),
    };
    out.bulk(&publication.channel).bulk(&publication.message);
}

/// `PUBSUB` for the subscribers of all nodes.
pub fn plan_pubsub(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    let word = args[0].to_ascii_lowercase();
    let is_sharded = word.starts_with(b"shard");
    match (&word[..], &args[1..]) {
        (b"numsub" | b"shardnumsub", names) => {
            names.iter().try_for_each(|word| {
                plan.push_key(Key::data(name(word)?), Question::Subscribers { is_sharded }.into())
            })?;
            Ok(Shape::Counts(names.iter().map(|name| value(name)).collect()))
        }
        (b"numpat", []) => plan.push_key(Key::data(""), Question::Patterns.into()).map(|()| Shape::First),
        (b"channels" | b"shardchannels", filter @ ([] | [_])) => {
            let pattern = pattern(filter.first().copied().unwrap_or(b"*"))?;
            plan.push_key(Key::all(), Question::Channels { is_sharded, pattern }.into())
                .map(|()| Shape::Union)
        }
        _ => PUBSUB.plan_fall_back(args[0]),
    }
}

/// `PUBSUB` for this node's subscribers: on its cluster port, whose clients add up the nodes' replies, and at level 3.
pub fn pubsub(Context { client, node, out, .. }: &mut Context, args: Args) -> Result<(), Error> {
    if let Some(list) = client.channel_list.take() {
        return list.write(out);
    }
    let (all, word) = (node.subscribers().cloned().unwrap_or_default(), args[0].to_ascii_lowercase());
    let kind = if word.starts_with(b"shard") { Kind::Sharded } else { Kind::Channel };
    match (&word[..], &args[1..]) {
        (b"numsub" | b"shardnumsub", names) => names
            .iter()
            .fold(out.array(2 * names.len()), |out, name| out.bulk(name).integer(all.count(kind, name))),
        (b"numpat", []) => out.integer(all.patterns()),
        _ => return PUBSUB.fall_back(args[0], out),
    };
    Ok(())
}
