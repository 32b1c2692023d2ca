//! The replies of `XREAD` and `XINFO`.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use skein_data::{Blob, Output};

use crate::group_reply::{GROUP_DETAILS, GROUP_FIGURES};
use crate::resp::Writer;

/// The items in the output of [`StreamOp::Info`](skein_data::StreamOp::Info), as Redis names them.
const INFO_NAMES: [&str; 6] = [
    "length",
    "radix-tree-keys",
    "radix-tree-nodes",
    "last-generated-id",
    "max-deleted-entry-id",
    "entries-added",
];

/// Tokens save it: add variants only at the end.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum StreamShape {
    /// The keys whose outputs have entries, with those.
    Read(Box<[Blob]>),
    /// The outputs are the stream's figures, its first entry and its last.
    Info,
    /// The outputs are the stream's figures, its first entries and, unless [level 1 has saved them](crate::saved_answer), its groups.
    FullInfo,
    /// The same without the entries.
    Groups,
}

impl StreamShape {
    pub fn write<'a, 'w>(&self, outputs: &[(u32, Output)], out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
        let items = |step: usize| outputs.get(step).map_or(&[][..], |(_, output)| output.items());
        let item = |step, at: usize| items(step).get(at).unwrap_or(&Output::Nil);
        let figures = |out: &'a mut Writer<'w>, more: usize| {
            out.map(INFO_NAMES.len() + 1 + more);
            INFO_NAMES.iter().enumerate().for_each(|(at, name)| _ = out.bulk(name).output(item(0, at)));
            let first_id = item(1, 0).items().first().and_then(Output::string);
            out.bulk("recorded-first-entry-id").bulk(first_id.map_or(&b"0-0"[..], |id| id))
        };
        let groups = items(0).get(INFO_NAMES.len());
        // An answer of level 1 has only the number of groups, so all else is null.
        let groups_at = |step: usize| match groups {
            Some(&Output::Integer(count)) if outputs.len() <= step => {
                vec![Output::Nil; count as usize].into()
            }
            _ => Cow::from(items(step)),
        };
        match self {
            Self::Read(keys) => {
                let all = keys.iter().zip(outputs).map(|(key, (_, entries))| (&key[..], entries));
                match &Vec::from_iter(all.filter(|(_, entries)| !entries.items().is_empty()))[..] {
                    [] => out.null_array(),
                    found => found.iter().fold(out.named_replies(found.len()), |out, (key, entries)| {
                        out.reply_named(key).output(entries)
                    }),
                }
            }
            Self::Info => {
                let out = figures(out, 3).bulk("groups").output(groups.unwrap_or(&Output::Integer(0)));
                out.bulk("first-entry").output(item(1, 0)).bulk("last-entry").output(item(2, 0))
            }
            Self::FullInfo => {
                let out = figures(out, 2).bulk("entries").array(items(1).len()).outputs(items(1));
                GROUP_DETAILS.write(&groups_at(2), out.bulk("groups"))
            }
            Self::Groups => GROUP_FIGURES.write(&groups_at(1), out),
        }
    }
}
