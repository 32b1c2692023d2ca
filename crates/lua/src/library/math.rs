//! The `math` library.

use super::support::{Library, charge_arguments, return_number};
use crate::random::Random;
use crate::vm::Function::{self, Metered, Native};
use crate::vm::{Raise, Result, Stack, Value};

const STOCK: Function = Metered(charge_arguments);

pub const LIBRARY: Library = Library {
    name: "math",
    functions: &[
        ("abs", STOCK),
        ("acos", STOCK),
        ("asin", STOCK),
        ("atan", STOCK),
        ("atan2", STOCK),
        ("ceil", STOCK),
        ("cos", STOCK),
        ("cosh", STOCK),
        ("deg", STOCK),
        ("exp", STOCK),
        ("floor", STOCK),
        ("fmod", STOCK),
        ("frexp", STOCK),
        ("ldexp", STOCK),
        ("log", STOCK),
        ("log10", STOCK),
        ("max", STOCK),
        ("min", STOCK),
        ("mod", STOCK),
        ("modf", STOCK),
        ("pow", STOCK),
        ("rad", STOCK),
        ("random", Native(random)),
        ("randomseed", Native(randomseed)),
        ("sin", STOCK),
        ("sinh", STOCK),
        ("sqrt", STOCK),
        ("tan", STOCK),
        ("tanh", STOCK),
    ],
    constants: &[("huge", Value::Number(f64::INFINITY)), ("pi", Value::Number(std::f64::consts::PI))],
};

fn random(stack: &mut Stack) -> Result<usize> {
    let fraction = stack.run_state().random.next();
    let bound = |slot| stack.integer_argument(slot, None).map(|bound| f64::from(bound as i32));
    let (low, high) = match stack.arguments() {
        0 => return return_number(stack, fraction),
        1 => (1.0, bound(1)?),
        2 => (bound(1)?, bound(2)?),
        _ => return Err("wrong number of arguments".into()),
    };
    if low > high {
        return Err(Raise::Argument(stack.arguments(), "interval is empty".into()));
    }
    return_number(stack, (fraction * (high - low + 1.0)).floor() + low)
}

fn randomseed(stack: &mut Stack) -> Result<usize> {
    let seed = stack.integer_argument(1, None)? as u32;
    stack.run_state().random = Random(u64::from(seed) << 16 | 0x330e);
    Ok(0)
}
