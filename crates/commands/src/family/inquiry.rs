//! The commands that wait for a [`Survey`].

use super::server::Info;
use super::{Client, clients};
use crate::error::Error;
use crate::plan::is;
use crate::resp::Writer;
use crate::survey::{ClientFilter, ClientRow, ClientTest, Survey};
use crate::{Args, NodeInfo};

pub(crate) struct Inquiry {
    pub survey: Survey,
    pub size_bytes: usize,
    form: Form,
}

enum Form {
    Info(Info),
    Lines,
    Count,
    OkIfAny,
}

impl Inquiry {
    /// `None` for a command that can be answered at once.
    pub fn parse(name: &str, args: Args, client: &Client) -> Result<Option<Self>, Error> {
        let (survey, form) = match (name, args) {
            ("info", _) => {
                let info = Info::parse(args, client);
                let Some(patience_us) = info.patience_us() else { return Ok(None) };
                (Survey::Keys { patience_us }, Form::Info(info))
            }
            ("client", [verb]) if is(verb, "INFO") => {
                let tests = vec![ClientTest::Ids(vec![client.id])];
                (Survey::Clients(ClientFilter { tests, action: None }), Form::Lines)
            }
            ("client", [verb, rest @ ..]) if is(verb, "LIST") => {
                (Survey::Clients(clients::to_list(rest)?), Form::Lines)
            }
            ("client", [verb, rest @ ..]) if is(verb, "KILL") && !rest.is_empty() => (
                Survey::Clients(clients::to_kill(client, rest)?),
                if rest.len() == 1 { Form::OkIfAny } else { Form::Count },
            ),
            ("client", [verb, _] | [verb, _, _]) if is(verb, "UNBLOCK") => {
                (Survey::Clients(clients::to_unblock(client, &args[1..])?), Form::Count)
            }
            _ => return Ok(None),
        };
        Ok(Some(Self {
            survey,
            form,
            size_bytes: args.iter().map(|word| size_of::<u64>() + word.len()).sum(),
        }))
    }

    pub fn write(&self, found: Vec<ClientRow>, node: &dyn NodeInfo, out: &mut Writer) {
        match &self.form {
            Form::Info(info) => out.verbatim(&info.text(node)),
            Form::Lines => out.verbatim(&clients::lines(found)),
            Form::Count => out.integer(found.len()),
            Form::OkIfAny if found.is_empty() => out.error(&Error::Invalid("No such client")),
            Form::OkIfAny => out.ok(),
        };
    }
}
