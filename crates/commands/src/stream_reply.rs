//! The replies of `XREAD` and `XINFO`.

use skein_data::{Blob, Output};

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

pub(crate) enum StreamShape {
    /// The keys whose outputs have entries, with those.
    Read(Box<[Blob]>),
    /// The outputs are the stream's figures, its first entry and its last.
    Info,
    /// The outputs are the stream's figures and its first entries.
    FullInfo,
    /// A stream's consumer groups, of which it has none.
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
        match self {
            Self::Read(keys) => {
                let all = keys.iter().zip(outputs).map(|(key, (_, entries))| (&key[..], entries));
                match &Vec::from_iter(all.filter(|(_, entries)| !entries.items().is_empty()))[..] {
                    [] => out.null_array(),
                    found => out.named_outputs(found),
                }
            }
            Self::Info => {
                let out = figures(out, 3).bulk("groups").integer(0);
                out.bulk("first-entry").output(item(1, 0)).bulk("last-entry").output(item(2, 0))
            }
            Self::FullInfo => figures(out, 2)
                .bulk("entries")
                .array(items(1).len())
                .outputs(items(1))
                .bulk("groups")
                .array(0),
            Self::Groups => out.array(0),
        }
    }
}
