//! `CLIENT LIST`, `INFO`, `KILL` and `UNBLOCK`. They cover the connections of one node.

use std::fmt::Write;

use skein_data::parse_integer;

use super::Client;
use crate::Args;
use crate::error::{Error, quote};
use crate::plan::{integer, is};
use crate::survey::{ClientAction, ClientFilter, ClientRow, ClientTest};

fn id(word: &[u8], complaint: &'static str) -> Result<u64, Error> {
    parse_integer(word).filter(|id| *id > 0).map(i64::unsigned_abs).ok_or(Error::Invalid(complaint))
}

fn of_type(word: &[u8]) -> Result<ClientTest, Error> {
    match &word.to_ascii_lowercase()[..] {
        b"normal" => Ok(ClientTest::IsSubscriber(false)),
        b"pubsub" => Ok(ClientTest::IsSubscriber(true)),
        b"master" | b"replica" | b"slave" => Ok(ClientTest::Ids(Vec::new())),
        _ => Err(Error::UnknownClientType(quote(word))),
    }
}

/// `[TYPE type | ID id [id ...]]`
pub(super) fn to_list(args: Args) -> Result<ClientFilter, Error> {
    let tests = match args {
        [] => Vec::new(),
        [option, word] if is(option, "TYPE") => vec![of_type(word)?],
        [option, words @ ..] if is(option, "ID") && !words.is_empty() => {
            let mut ids =
                words.iter().map(|word| id(word, "Invalid client ID")).collect::<Result<Vec<_>, _>>()?;
            ids.sort_unstable();
            vec![ClientTest::Ids(ids)]
        }
        _ => return Err(Error::Syntax),
    };
    Ok(ClientFilter { tests, action: None })
}

/// An address, or else pairs of options and values.
pub(super) fn to_kill(asker: &Client, args: Args) -> Result<ClientFilter, Error> {
    asker.login.permits_for_all("client|kill", skein_data::Rights::Admin)?;
    let address = |word| str::from_utf8(word).ok()?.parse().ok();
    let mut filter = ClientFilter { tests: Vec::new(), action: Some(ClientAction::Kill { asker: asker.id }) };
    if let [word] = args {
        filter.tests.push(ClientTest::Address(address(word)));
        return Ok(filter);
    }
    let mut skips_asker = true;
    for pair in args.chunks(2) {
        let &[option, word] = pair else { return Err(Error::Syntax) };
        let test = match &option.to_ascii_lowercase()[..] {
            b"id" => ClientTest::Ids(vec![id(word, "client-id should be greater than 0")?]),
            b"type" => of_type(word)?,
            b"addr" => ClientTest::Address(address(word)),
            b"laddr" => ClientTest::LocalAddress(address(word)),
            b"user" => ClientTest::User(String::from_utf8_lossy(word).into()),
            b"maxage" => ClientTest::OlderThan(
                u64::try_from(integer(word)?).ok().filter(|s| *s > 0).ok_or(Error::Syntax)?,
            ),
            b"skipme" if is(word, "YES") || is(word, "NO") => {
                skips_asker = is(word, "YES");
                continue;
            }
            _ => return Err(Error::Syntax),
        };
        // As in Redis, the last of a repeated option counts.
        filter.tests.retain(|earlier| std::mem::discriminant(earlier) != std::mem::discriminant(&test));
        filter.tests.push(test);
    }
    filter.tests.extend(skips_asker.then_some(ClientTest::OtherThan(asker.id)));
    Ok(filter)
}

/// `id [TIMEOUT | ERROR]`
pub(super) fn to_unblock(asker: &Client, args: Args) -> Result<ClientFilter, Error> {
    asker.login.permits_for_all("client|unblock", skein_data::Rights::Admin)?;
    let reason = args.get(1).copied().unwrap_or(b"TIMEOUT");
    if !is(reason, "TIMEOUT") && !is(reason, "ERROR") {
        return Err(Error::Invalid("CLIENT UNBLOCK reason should be TIMEOUT or ERROR"));
    }
    let tests = vec![ClientTest::Ids(Vec::from_iter(u64::try_from(integer(args[0])?)))];
    Ok(ClientFilter { tests, action: Some(ClientAction::Unblock { with_error: is(reason, "ERROR") }) })
}

pub(super) fn lines(mut rows: Vec<ClientRow>) -> String {
    rows.sort_unstable_by_key(|row| row.session.id);
    rows.iter().fold(String::new(), |mut text, ClientRow { addresses, age_s, idle_s, memory_bytes, session }| {
        let (address, local) = addresses.map(|(address, local)| (address.to_string(), local.to_string())).unwrap_or_default();
        let flags = [("P", session.is_subscriber()), ("x", session.queued.is_some()), ("b", session.is_blocked)];
        let flags = String::from_iter(flags.into_iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag));
        let ([sub, psub, ssub], [library, version]) = (session.subscriptions, &session.library);
        _ = writeln!(
            text,
            "id={} addr={address} laddr={local} fd=-1 name={} age={age_s} idle={idle_s} flags={} db={} sub={sub} psub={psub} ssub={ssub} \
             multi={} qbuf={} qbuf-free=0 argv-mem=0 obl=0 oll=0 omem={} tot-mem={memory_bytes} \
             cmd={} user={} resp={} lib-name={library} lib-ver={version}",
            session.id,
            session.name,
            if flags.is_empty() { "N" } else { &flags },
            session.database,
            session.queued.map_or(-1, |queued| queued as i64),
            session.input_bytes,
            session.output_bytes,
            session.last_command,
            session.user,
            session.protocol,
        );
        text
    })
}
