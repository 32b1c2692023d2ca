//! The pairs that a sweep must cross: each row with each form, and each operation with each path.

use std::collections::BTreeMap;

use skein_data::{CollectionOp, Op};

use super::rows::{ROWS, Template};
use super::shapes::allows;
use super::unit::{Form, Unit};
use crate::check::{CheckResult, Invariant, ensure};
use crate::world::{Path, World};

/// Defines [`OPERATIONS`] and [`name_of`] together, so that a new operation cannot be left out.
macro_rules! operations {
    ($($name:literal: $pattern:pat,)*) => {
        const OPERATIONS: &[&str] = &[$($name),*];

        fn name_of(op: &Op) -> &'static str {
            let is_stream = matches!(op, Op::Collection(op) if matches!(**op, CollectionOp::Stream(_)));
            match (op, is_stream) {
                $($pattern => $name,)*
            }
        }
    };
}

operations! {
    "Guard": (Op::Guard(_), _),
    "RequireBefore": (Op::RequireBefore(_), _),
    "Get": (Op::Get, _),
    "Exists": (Op::Exists, _),
    "Length": (Op::Length, _),
    "Version": (Op::Version, _),
    "Set": (Op::Set(_), _),
    "SetIf": (Op::SetIf(..), _),
    "Delete": (Op::Delete, _),
    "Append": (Op::Append(_), _),
    "Increment": (Op::Increment(_), _),
    "Add": (Op::Add(_), _),
    "GetIfString": (Op::GetIfString, _),
    "Type": (Op::Type, _),
    "Expiry": (Op::Expiry(_), _),
    "Collection": (Op::Collection(_), false),
    "Stream": (Op::Collection(_), true),
    "Flush": (Op::Flush, _),
    "Walk": (Op::Walk(_), _),
    "Msetnx": (Op::Msetnx(_), _),
    "Eval": (Op::Eval(_), _),
    "Expect": (Op::Expect(_), _),
    "Return": (Op::Return(_), _),
    "Fail": (Op::Fail(_), _),
    "String": (Op::String(_), _),
    "Token": (Op::Token(_), _),
    "Require": (Op::Require(_), _),
    "ReadTime": (Op::ReadTime, _),
    "Inspect": (Op::Inspect(_), _),
    "Control": (Op::Control(_), _),
    "Publish": (Op::Publish(_), _),
    "Listing": (Op::Listing(_), _),
    "Missed": (Op::Missed(_), _),
    "Headcount": (Op::Headcount(_), _),
    "FlushDatabase": (Op::FlushDatabase, _),
    "Name": (Op::Name(_), _),
    "FieldExpiry": (Op::FieldExpiry(_), _),
    "Large": (Op::Large, _),
}

/// The operations that cannot take these paths, and why. A run fails if one does.
#[rustfmt::skip]
const IMPOSSIBLE: &[(&[&str], &[Path], &str)] = {
    use Path::*;
    const SCRIPTED: &[Path] = &[AsSent, RunAgain, Decided, Revised, Lent, Shared, InTurn, Joint];
    &[
        (&["RequireBefore", "Msetnx"], Path::ALL, "only old logs have it"),
        (&["Large"], &[Plain, RunAgain, Decided, Revised, Lent, Shared, Joint], "only a slow script has it, which goes alone, and which no leader runs"),
        (&["Eval"], Path::ALL, "a run replaces it before anything is sent"),
        (&["Walk", "Control"], SCRIPTED, "it is the only step of its transaction"),
        (&["Version", "Missed"], SCRIPTED, "it belongs to a WATCH or a woken XREAD, which no block or script can have"),
        (&["Expect", "Return", "Fail", "ReadTime", "Name", "Listing"], &[Plain], "only a run makes it"),
        (&["Return", "Fail", "ReadTime"], &[Revised, Lent], "the decider has all of a script's endings"),
        (&["Token"], &[Revised, Lent], "it is a step only in a batch, and none is revised"),
        (&["Listing"], &[RunAgain, Decided, Revised, Lent, Shared, Joint], "only the client's node can search for keys, and it does so alone"),
        (&["Headcount"], &[Revised, Lent], "a part that asks about subscribers is not revised"),
        (&["Flush", "FlushDatabase"], &[Revised, Lent], "a part that flushes is not revised"),
        (&["Flush", "FlushDatabase"], &[RunAgain], "a leader runs no flush of its own shard again"),
        (&["Flush"], &[Decided], "it goes to every shard, and a leader runs no flush of its own shard again"),
        (&["Flush", "FlushDatabase"], &[Shared, Joint], "no batch of runs has a step on all keys"),
        (&["Guard"], &[Joint], "a request with a guard lines up alone"),
        (&["Guard", "Expiry", "FieldExpiry", "Inspect", "Publish"], &[Lent], "it needs more than its key's records, and is no append"),
    ]
};

fn why_impossible(operation: &str, path: Path) -> Option<&'static str> {
    IMPOSSIBLE
        .iter()
        .find(|(names, paths, _)| names.contains(&operation) && paths.contains(&path))
        .map(|it| it.2)
}

fn name_of_path(path: Path) -> &'static str {
    match path {
        Path::Plain => "without a script",
        Path::AsSent => "as its node ran it",
        Path::RunAgain => "run again",
        Path::Decided => "decided",
        Path::Revised => "revised",
        Path::Lent => "lent",
        Path::Shared => "in a share",
        Path::InTurn => "in turn",
        Path::Joint => "in a joint batch",
    }
}

fn name_of_form(form: Form) -> &'static str {
    match form {
        Form::Alone => "alone",
        Form::Block => "in a block",
        Form::Script => "in a script",
        Form::ScriptInBlock => "in a script in a block",
        Form::BesideScript => "beside a script",
    }
}

const PIPELINED: &str = "in a pipeline";
const WITH_TOKEN: &str = "under a token";

/// Adds what a run has crossed to its coverage, and with 0 all that it could have.
pub(super) fn count(world: &mut World, units: &[Unit]) -> CheckResult {
    let (mut owed, mut reached, mut taken) = (Vec::new(), BTreeMap::<_, u64>::new(), Vec::new());
    for template in ROWS.iter().flat_map(|&row| Template::all_of(row)) {
        let forms = Form::ALL.iter().filter(|&&form| allows(template, form));
        let hows = forms.map(|&form| name_of_form(form)).chain([PIPELINED]);
        let hows = hows.chain(allows(template, Form::Script).then_some(WITH_TOKEN));
        owed.extend(hows.map(|how| (template.name, how)));
    }
    for unit in units.iter().filter(|unit| unit.reply.is_some() && !unit.is_refused()) {
        let (name, form) = unit.shape.row.expect("each shape is made for one");
        let hows = [
            Some(name_of_form(form)),
            unit.is_pipelined.then_some(PIPELINED),
            unit.shape.token.as_ref().map(|_| WITH_TOKEN),
        ];
        hows.into_iter().flatten().for_each(|how| *reached.entry((name, how)).or_default() += 1);
    }
    for (&name, &path) in OPERATIONS.iter().flat_map(|name| Path::ALL.iter().map(move |path| (name, path))) {
        owed.extend(why_impossible(name, path).is_none().then_some((name, name_of_path(path))));
    }
    let paths = world.paths.take().expect("a mixed run has them");
    paths.visit(&world.checkers.history, |op, path| {
        let times = reached.entry((name_of(op), name_of_path(path))).or_default();
        taken.extend((*times == 0).then_some((name_of(op), path)));
        *times += 1;
    });
    for (name, path) in taken {
        let why = why_impossible(name, path);
        ensure!(
            why.is_none(),
            Invariant::StableVerdicts,
            "{name} is {}, although {}",
            name_of_path(path),
            why.unwrap_or("")
        );
    }
    world.coverage.pairs =
        owed.into_iter().map(|pair| (pair, reached.get(&pair).copied().unwrap_or(0))).collect();
    Ok(())
}
