//! The replies and the errors of the commands on consumer groups.

use serde::{Deserialize, Serialize};
use skein_data::{Blob, Output, StepError};

use crate::error::{Error, quote};
use crate::resp::Writer;

/// The names for the items of an output that is shown as a map. An item that is an array of such maps has their names too.
pub(crate) struct MapNames(&'static [&'static str], Option<&'static MapNames>);

pub(crate) const GROUP_FIGURES: MapNames =
    MapNames(&["name", "consumers", "pending", "last-delivered-id", "entries-read", "lag"], None);
pub(crate) const GROUP_DETAILS: MapNames = MapNames(
    &["name", "last-delivered-id", "entries-read", "lag", "pel-count", "pending", "consumers"],
    Some(&MapNames(&["name", "seen-time", "pel-count", "pending"], None)),
);
const CONSUMER_FIGURES: MapNames = MapNames(&["name", "pending", "idle"], None);

/// An error names the group and the key, which no shard sends back. Tokens save it, so it must not change.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupShape {
    pub form: Form,
    pub group: Blob,
    /// Each with whether `XREADGROUP` shows it even without entries. The command's steps go through them once or twice.
    pub keys: Vec<(Blob, bool)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Form {
    /// `XGROUP`: a number, or else `OK`.
    Manage,
    Read,
    Summary,
    Consumers,
    /// The output as it is.
    Plain,
}

impl MapNames {
    /// Writes an array of maps. Only the last item of each may be such an array again.
    pub fn write<'a, 'w>(&self, maps: &[Output], out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
        let Self(names, inner) = self;
        maps.iter().fold(out.array(maps.len()), |out, map| {
            names.iter().enumerate().fold(out.map(names.len()), |out, (at, name)| {
                match (map.items().get(at).unwrap_or(&Output::Nil), inner.filter(|_| at + 1 == names.len())) {
                    (item, Some(inner)) => inner.write(item.items(), out.bulk(name)),
                    (item, None) => out.bulk(name).output(item),
                }
            })
        })
    }
}

/// An array whose last item is an array too, even if it is null.
fn ending_in_array<'a, 'w>(array: &Output, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
    match array.items() {
        [others @ .., Output::Nil] => out.array(others.len() + 1).outputs(others).null_array(),
        _ => out.output(array),
    }
}

impl GroupShape {
    pub fn write<'a, 'w>(&self, outputs: &[(u32, Output)], out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
        let first = outputs.first().map_or(&Output::Nil, |(_, output)| output);
        match self.form {
            Form::Manage if *first == Output::Nil => out.ok(),
            Form::Manage | Form::Plain => out.output(first),
            Form::Summary => ending_in_array(first, out),
            Form::Consumers => CONSUMER_FIGURES.write(first.items(), out),
            Form::Read => {
                let reads = outputs.iter().skip(outputs.len().saturating_sub(self.keys.len()));
                let all = self.keys.iter().zip(reads.map(|(_, entries)| entries.items()));
                let shown =
                    all.filter(|((_, is_always_shown), entries)| *is_always_shown || !entries.is_empty());
                match shown.clone().count() {
                    0 => out.null_array(),
                    count => shown.fold(out.named_replies(count), |out, ((key, _), entries)| {
                        let out = out.reply_named(key).array(entries.len());
                        entries.iter().fold(out, |out, entry| ending_in_array(entry, out))
                    }),
                }
            }
        }
    }

    /// The reply if the command's step with this index has failed.
    pub fn error(&self, step: usize, error: StepError) -> Error {
        let (key, group) = (quote(&self.keys[step % self.keys.len()].0), quote(&self.group));
        match (error, self.form) {
            (StepError::NoSuchKey, Form::Manage) => Error::Invalid(
                "The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the \
                 MKSTREAM option to create an empty stream automatically.",
            ),
            (StepError::NoSuchGroup, Form::Manage | Form::Consumers) => {
                Error::NoGroup(format!("No such consumer group '{group}' for key name '{key}'"))
            }
            (StepError::NoSuchGroup, form) => {
                let place = if form == Form::Read { " in XREADGROUP with GROUP option" } else { "" };
                Error::NoGroup(format!("No such key '{key}' or consumer group '{group}'{place}"))
            }
            _ => error.into(),
        }
    }
}
