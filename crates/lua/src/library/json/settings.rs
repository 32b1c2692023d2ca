//! The argument check that `cjson.encode` and `cjson.decode` share.

use crate::json_settings::Settings;
use crate::vm::{Raise, Result, Stack};

/// The run's settings, for a call that must have one argument.
pub fn settings(stack: &Stack) -> Result<Settings> {
    if stack.arguments() != 1 {
        return Err(Raise::Argument(1, "expected 1 argument".into()));
    }
    Ok(stack.run_state().json)
}
