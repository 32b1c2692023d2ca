//! Commands about the connection itself.

use skein_data::parse_integer;

use super::{Client, Context, REDIS_VERSION, Subcommands};
use crate::error::{Error, quote};
use crate::limits::MAX_CLIENT_NAME_BYTES;
use crate::login::{DEFAULT_USER, Login};
use crate::plan::is;
use crate::resp::{Protocol, Writer};
use crate::{Args, NodeInfo};

const CLIENT: Subcommands = Subcommands {
    parent: "CLIENT",
    usages: &[
        ("client|id", ""),
        ("client|info", ""),
        ("client|list", "[TYPE <type> | ID <id> ...]"),
        ("client|kill", "<ip:port> | (ID | TYPE | ADDR | LADDR | USER | MAXAGE | SKIPME) <value> ..."),
        ("client|unblock", "<id> [TIMEOUT | ERROR]"),
        ("client|getname", ""),
        ("client|setname", "<name>"),
        ("client|setinfo", "<attribute> <value>"),
    ],
};

fn log_in(client: &mut Client, node: &dyn NodeInfo, user: &[u8], password: &[u8]) -> Result<(), Error> {
    let mut login = client.login.clone();
    let credential = login.attempt(node, user, password)?.map(Box::new);
    // They were allowed to one user. That one may move to a new password.
    let is_same = || login == client.login && credential.as_ref().is_none_or(|it| *it.user == *client.user());
    if client.subscriptions.is_some() && !is_same() {
        return Err(Error::Invalid(
            "this connection has subscriptions; end them before you log in as another user",
        ));
    }
    (client.login, client.credential) = (login, credential);
    if let Some((credential, loads)) = client.credential.as_ref().zip(node.user_loads()) {
        client.meter = loads.meter(&credential.user);
    }
    Ok(())
}

/// `AUTH [user] password`
pub fn auth(Context { client, node, out, .. }: &mut Context, args: Args) -> Result<(), Error> {
    let (user, password) = match *args {
        [_] if client.login == Login::Unneeded => {
            return Err(Error::Invalid(
                "AUTH <password> called without any password configured for the default user. Are you sure \
                 your configuration is correct?",
            ));
        }
        [password] => (DEFAULT_USER, password),
        [user, password] => (user, password),
        _ => return Err(Error::Syntax),
    };
    log_in(client, *node, user, password)?;
    out.ok();
    Ok(())
}

/// `HELLO [version [AUTH user password] [SETNAME name]]`
pub fn hello(context: &mut Context, args: Args) -> Result<(), Error> {
    let protocol = match args.first().map(|version| parse_integer(version)) {
        None => context.client.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err(Error::NoSuchProtocol),
        Some(None) => return Err(Error::Invalid("Protocol version is not an integer or out of range")),
    };
    let (mut options, mut name, mut credentials) = (args.get(1..).unwrap_or_default(), None, None);
    while let [option, rest @ ..] = options {
        match rest {
            [user, password, rest @ ..] if is(option, "AUTH") => {
                (credentials, options) = (Some((user, password)), rest)
            }
            [word, rest @ ..] if is(option, "SETNAME") => (name, options) = (Some(client_name(word)?), rest),
            _ => return Err(Error::HelloOption(quote(option))),
        }
    }
    let Context { client, out, node, .. } = context;
    match credentials {
        Some((user, password)) => log_in(client, *node, user, password)?,
        None => client.login.check_done()?,
    }
    if let Some(name) = name {
        client.name = name;
    }
    (client.protocol, out.protocol) = (protocol, protocol);
    out.map(7).bulk("server").bulk("redis").bulk("version").bulk(REDIS_VERSION);
    out.bulk("proto").integer(protocol as u8).bulk("id").integer(client.id);
    out.bulk("mode").bulk("standalone").bulk("role").bulk("master").bulk("modules").array(0);
    Ok(())
}

pub fn client(Context { client, out, .. }: &mut Context, args: Args) -> Result<(), Error> {
    match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"id", []) => out.integer(client.id),
        (b"getname", []) if client.name.is_empty() => out.null(),
        (b"getname", []) => out.bulk(&client.name),
        (b"setname", [name]) => {
            client.name = client_name(name)?;
            out.ok()
        }
        (b"setinfo", [attribute, value]) => {
            // Libraries send this on every connection, so what cannot be shown is no error.
            if let (Some(at), Ok(value)) =
                (["LIB-NAME", "LIB-VER"].iter().position(|it| is(attribute, it)), client_name(value))
            {
                client.library.get_or_insert_default()[at] = value;
            }
            out.ok()
        }
        _ => return CLIENT.fall_back(args[0], out),
    };
    Ok(())
}

fn client_name(word: &[u8]) -> Result<String, Error> {
    if word.len() > MAX_CLIENT_NAME_BYTES {
        return Err(Error::NameTooLarge);
    }
    if !word.iter().all(u8::is_ascii_graphic) {
        return Err(Error::Invalid("Client names cannot contain spaces, newlines or special characters."));
    }
    Ok(String::from_utf8_lossy(word).into_owned())
}

pub fn ping(context: &mut Context, args: Args) -> Result<(), Error> {
    write_pong(args, &mut context.out)
}

pub fn write_pong(args: Args, out: &mut Writer) -> Result<(), Error> {
    match args {
        [] => out.status("PONG"),
        [message] => out.bulk(message),
        _ => return Err(Error::Arity("ping")),
    };
    Ok(())
}

pub fn witness(context: &mut Context, _: Args) -> Result<(), Error> {
    let numbers = context.node.testimony();
    context.out.array(numbers.map_or(0, |numbers| numbers.len()));
    numbers.into_iter().flatten().for_each(|number| _ = context.out.integer(number));
    Ok(())
}

pub fn echo(context: &mut Context, args: Args) -> Result<(), Error> {
    context.out.bulk(args[0]);
    Ok(())
}

/// Replies `OK` to a command that has nothing to change.
pub fn accept(context: &mut Context, _: Args) -> Result<(), Error> {
    context.out.ok();
    Ok(())
}
