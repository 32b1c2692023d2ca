//! The commands that fill the keys at the start, and read them at the end.

use super::model::Model;
use super::shapes::{AIMED, Name};
use super::value::{Leeway, Value};
use crate::rng::Rng;

pub(super) type Command = Vec<String>;

fn command(text: &str, key: &str) -> Command {
    text.split(' ').map(|word| word.replace('#', key)).collect()
}

/// All that a name with markers can stand for.
pub(super) fn spellings(name: &str, clients: usize) -> Vec<String> {
    let (marker, count) =
        [("<c>", clients), ("<m>", 4)].into_iter().find(|it| name.contains(it.0)).unwrap_or(("<>", 1));
    (0..count).map(|number| name.replace(marker, &number.to_string())).collect()
}

/// Gives most of a name's keys a value.
pub(super) fn fill(
    (database, name, kind): &Name,
    clients: usize,
    has_lifetimes: bool,
    rng: &mut Rng,
) -> Vec<Command> {
    let has_lifetimes = has_lifetimes && !name.contains(AIMED);
    let texts: &[&str] = match kind {
        'S' | 'B' => &["SET # a"],
        'I' => &["SET # 7"],
        'P' => &["PFADD # 1 a"],
        'H' if has_lifetimes => &["HSET # a 1 b 2 1 x", "HEXPIRE # 500000 FIELDS 1 b"],
        'H' => &["HSET # a 1 b 2 1 x"],
        'L' => &["RPUSH # 1 a 2 1 0 3"],
        'E' => &["SADD # 1 a 2 0"],
        'Z' => &["ZADD # 1 a 2 1 3 2 5 0"],
        'X' => &[
            "XADD # 1-0 k a",
            "XADD # 1-1 k b",
            "XADD # 1-2 k c",
            "XGROUP CREATE # g 1-0",
            "XREADGROUP GROUP g a COUNT 1 STREAMS # >",
        ],
        _ => return Vec::new(),
    };
    let mut commands = vec![command("SELECT #", &database.to_string())];
    for key in spellings(name, clients) {
        if rng.percent(75) {
            commands.extend(texts.iter().map(|text| command(text, &key)));
            commands.extend((has_lifetimes && rng.percent(60)).then(|| command("EXPIRE # 600000", &key)));
        }
    }
    commands
}

/// Reads all that the model has in a database, and the names of its keys.
pub(super) fn read_all(model: &mut Model, database: u8) -> Vec<(Command, Leeway)> {
    const SECONDS: Leeway = Leeway::Near(1_000);
    model.select(database);
    let mut reads = vec![
        (command("SELECT #", &database.to_string()), Leeway::None),
        (command("KEYS *", ""), Leeway::Order),
    ];
    for key in model.ask(&["KEYS", "*"]).items().iter().map(Value::text) {
        let texts: &[_] = match model.ask(&["TYPE", key]).text() {
            "hash" => &[("HGETALL #", Leeway::None), ("HEXPIRETIME # FIELDS 6 a b 0 1 2 3", SECONDS)],
            "list" => &[("LRANGE # 0 -1", Leeway::None)],
            "set" => &[("SMEMBERS #", Leeway::None)],
            "zset" => &[("ZRANGE # 0 -1 WITHSCORES", Leeway::None)],
            "stream" if key.contains(":Y:") => &[("XRANGE # - +", Leeway::Contents)],
            "stream" => &[
                ("XRANGE # - +", Leeway::None),
                ("XINFO GROUPS #", Leeway::None),
                ("XPENDING # g", Leeway::None),
            ],
            _ => &[("GET #", Leeway::None)],
        };
        reads.extend(
            texts
                .iter()
                .chain(&[("EXPIRETIME #", SECONDS)])
                .map(|&(text, leeway)| (command(text, key), leeway)),
        );
    }
    reads
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::rc::Rc;

    use skein_data::SlotMap;

    use super::super::plan::Plan;
    use super::super::rows::{ROWS, Template};
    use super::super::shapes::Drafter;
    use super::super::unit::{Form, Unit};
    use super::*;

    /// A template with a slip in it would fail in the model as well, and test nothing.
    #[test]
    fn every_template_can_succeed() {
        let rng = &mut Rng::new(0);
        let plan = Plan { is_mortal: false, ..Plan::draw(0, &SlotMap::even(3), rng) };
        for (name, text) in ROWS.iter().flat_map(|&(name, texts)| texts.split(';').map(move |it| (name, it)))
        {
            let form = if Template::new(name, text).has('B') { Form::Block } else { Form::Alone };
            let succeeds = |_| {
                let (mut names, mut model) = (BTreeSet::new(), Model::new(plan.home));
                let shape = Drafter::new(&plan, (0, None), &mut names, rng).draw((name, text), form);
                names.iter().flat_map(|name| fill(name, 1, false, rng)).for_each(|it| _ = model.ask(&it));
                model.run(&Unit::new(&Rc::new(shape.unwrap()), 1, 0, 0), true).is_ok()
            };
            assert!((0..200).any(succeeds), "{name} {text}");
        }
    }
}
