//! What the simulated procedures mean, for the reference model. Each runs at once on the true state, and reads whole values.

use skein_data::{Blob, Contents, End, ListOp, Op, Output, RangeQuery, SetOp, SortedSetOp};

/// Runs the command `name` through `run`, which applies one operation to one key. No simulated key has the wrong type.
pub(super) fn evaluate(
    name: &[u8],
    words: &[Blob],
    mut run: impl FnMut(&Blob, Op) -> Output,
) -> Result<Output, Blob> {
    Ok(match (name, words) {
        (b"rpoplpush", [source, destination]) => {
            let Some(last) = run(source, ListOp::Range(0, -1).into()).elements().pop() else {
                return Ok(Output::Nil);
            };
            run(destination, ListOp::Push { end: End::First, elements: vec![last], creates: true }.into());
            run(source, ListOp::Pop(End::Last, 1).into())
        }
        (b"smove", [source, destination, member]) => {
            let is_member = run(source, SetOp::All.into()).elements().contains(member);
            if is_member && source != destination {
                run(source, SetOp::Remove(vec![member.clone()]).into());
                run(destination, SetOp::Add(vec![member.clone()]).into());
            }
            Output::flag(is_member)
        }
        (b"sinter" | b"sinterstore", [destination @ .., one, other]) => {
            let [mut common, others] = [one, other].map(|key| run(key, SetOp::All.into()).elements());
            common.retain(|member| others.contains(member));
            let [destination] = destination else {
                return Ok(Output::Array(common.into_iter().map(Output::String).collect()));
            };
            run(destination, Contents::Set(common.clone()).into());
            Output::count(common.len() as u64)
        }
        (b"msetnx", _) => {
            let is_free = words.iter().step_by(2).all(|key| run(key, Op::Type) == Output::Nil);
            for [key, value] in words.as_chunks().0.iter().filter(|_| is_free) {
                run(key, Op::Set(value.clone()));
            }
            Output::flag(is_free)
        }
        (b"rename", [source, destination]) => {
            let all = run(source, SortedSetOp::Range(RangeQuery::ALL).into());
            if all.items().is_empty() {
                return Err("ERR no such key".into());
            } else if source != destination {
                run(destination, Contents::SortedSet(all.scored_members()).into());
                run(source, Op::Delete);
            }
            Output::flag(source != destination)
        }
        _ => panic!("the reference model does not know {}", name.escape_ascii()),
    })
}
