//! `COMMAND`, from which `redis-cli` builds its help and cluster clients learn where the keys are.

use super::{Action, Command, Keys, Scope, all};
use crate::Args;
use crate::error::Error;
use crate::family::{Context, Subcommands, streams};
use crate::plan::{integer, is};
use crate::resp::Writer;

const NO_KEYS: Error = Error::Invalid("The command has no key arguments");

const COMMAND: Subcommands = Subcommands {
    parent: "COMMAND",
    usages: &[
        ("command|count", ""),
        ("command|list", ""),
        ("command|info", "[<name> ...]"),
        ("command|docs", "[<name> ...]"),
        ("command|getkeys", "<command> [<argument> ...]"),
    ],
};

pub fn command(Context { out, .. }: &mut Context, args: Args) -> Result<(), Error> {
    let (subcommand, names) = match args {
        [] => (&b"info"[..], args),
        [subcommand, names @ ..] => (*subcommand, names),
    };
    let named = |name: &[u8]| all().find(|(_, command)| is(name, command.name));
    let chosen = || match names {
        [] => all().map(Some).collect::<Vec<_>>(),
        _ => names.iter().map(|name| named(name)).collect(),
    };
    match (&subcommand.to_ascii_lowercase()[..], names) {
        (b"count", []) => _ = out.integer(all().count()),
        (b"list", []) => {
            out.array(all().count());
            all().for_each(|(_, command)| _ = out.bulk(command.name));
        }
        (b"info", _) => {
            let chosen = chosen();
            out.array(chosen.len());
            for found in chosen {
                match found {
                    Some((_, command)) => write_info(command, out),
                    None => _ = out.null(),
                }
            }
        }
        (b"docs", _) => {
            let chosen: Vec<_> = chosen().into_iter().flatten().collect();
            out.map(chosen.len());
            for (group, command) in chosen {
                out.bulk(command.name).map(2).bulk("summary").bulk(command.summary).bulk("group").bulk(group);
            }
        }
        (b"getkeys", [name, args @ ..]) => {
            let (_, command) = named(name).ok_or(Error::Invalid("Invalid command specified"))?;
            write_keys(command, args, out)?;
        }
        _ => return COMMAND.fall_back(subcommand, out),
    }
    Ok(())
}

fn write_info(command: &Command, out: &mut Writer) {
    let may_write = matches!(command.action, Action::Script(call) if !call.is_read_only);
    let flags = [
        ("write", command.writes),
        ("readonly", !command.writes && !may_write && command.keys != Keys::None),
        ("blocking", command.waits.is_some()),
        (
            "movablekeys",
            matches!(
                command.keys,
                Keys::Counted | Keys::CountedFirst | Keys::FirstAndCounted | Keys::Streams
            ),
        ),
        ("no_multi", matches!(command.scope, Scope::OutsideBlock | Scope::TopLevel)),
    ];
    let flags = flags.iter().filter(|(_, set)| *set);
    out.array(10).bulk(command.name).integer(command.arity).set(flags.clone().count());
    flags.for_each(|(flag, _)| _ = out.status(flag));
    let (first, last, step) = match command.keys {
        Keys::None | Keys::Counted | Keys::CountedFirst | Keys::Streams => (0, 0, 0),
        Keys::Second => (2, 2, 1),
        Keys::First | Keys::FirstAndCounted => (1, 1, 1),
        Keys::FirstTwo => (1, 2, 1),
        Keys::All => (1, -1, 1),
        Keys::AllButFirst => (2, -1, 1),
        Keys::AllButLast => (1, -2, 1),
        Keys::Pairs => (1, -1, 2),
    };
    // There are no ACL categories, tips, key specifications or subcommands. Clients find the keys from the three
    // numbers.
    out.integer(first).integer(last).integer(step).set(0).set(0).set(0).set(0);
}

fn write_keys(command: &Command, args: Args, out: &mut Writer) -> Result<(), Error> {
    if command.keys == Keys::None {
        return Err(NO_KEYS);
    }
    let wrong_arity = Error::Invalid("Invalid number of arguments specified for command");
    command.check_arity(args.len() + 1).or(Err(wrong_arity))?;
    let keys = command.keys_in(args)?;
    out.array(keys.len());
    keys.iter().for_each(|key| _ = out.bulk(key));
    Ok(())
}

impl Command {
    /// The keys that it names. The arity has been checked.
    pub fn keys_in<'a>(&self, args: Args<'a>) -> Result<Vec<&'a [u8]>, Error> {
        let counted = |at: usize| {
            let count = integer(args[at]).ok().and_then(|count| usize::try_from(count).ok());
            count
                .and_then(|count| args[at + 1..].get(..count))
                .ok_or(Error::Invalid("Invalid arguments specified for command"))
        };
        Ok(match self.keys {
            Keys::None => Vec::new(),
            Keys::All => args.to_vec(),
            Keys::First => args[..1].to_vec(),
            Keys::AllButFirst => args[1..].to_vec(),
            Keys::AllButLast => args[..args.len() - 1].to_vec(),
            Keys::FirstTwo => args[..2].to_vec(),
            Keys::Pairs => args.iter().copied().step_by(2).collect(),
            Keys::Counted => counted(1)?.to_vec(),
            Keys::CountedFirst => counted(0)?.to_vec(),
            Keys::FirstAndCounted => [&args[..1], counted(1)?].concat(),
            Keys::Second => args.get(1..2).ok_or(NO_KEYS)?.to_vec(),
            Keys::Streams => streams::keys_to_read(args)?.to_vec(),
        })
    }
}
