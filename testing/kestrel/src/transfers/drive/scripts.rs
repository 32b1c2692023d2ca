//! The requests as Lua scripts. `KEYS` are the accounts, payers first, and `ARGV` what is added to each.

use std::sync::LazyLock;

use skein_client::{Command, Script};

use crate::transfers::accounts::Accounts;
use crate::transfers::traffic::{Kind, Operation};

static READ: LazyLock<Script> =
    LazyLock::new(|| Script::read_only("return redis.call('MGET', unpack(KEYS))"));

static TRANSFER: LazyLock<Script> = LazyLock::new(|| {
    Script::new(
        "for i = 1, #KEYS / 2 do redis.call('REQUIRE', KEYS[i], 'GE', -ARGV[i]) end
         for i = 1, #KEYS do redis.call('ADD', KEYS[i], ARGV[i]) end
         return redis.status_reply('OK')",
    )
});

/// It declines by `REQUIRE` too. One that returned early would commit its token, and `OUTCOME` could not tell the two apart.
static READ_AND_OVERWRITE: LazyLock<Script> = LazyLock::new(|| {
    Script::new(
        "local balances = redis.call('MGET', unpack(KEYS))
         for i = 1, #KEYS / 2 do redis.call('REQUIRE', KEYS[i], 'GE', -ARGV[i]) end
         for i = 1, #KEYS do redis.call('SET', KEYS[i], balances[i] + ARGV[i]) end
         return redis.status_reply('OK')",
    )
});

fn call(script: &Script, operation: &Operation, accounts: &Accounts) -> Command {
    let keys = operation.accounts().iter().map(|&account| accounts.key(account));
    keys.fold(script.call(operation.accounts().len()), Command::arg)
}

pub(super) fn read(operation: &Operation, accounts: &Accounts) -> Command {
    call(&READ, operation, accounts)
}

pub(super) fn transfer(operation: &Operation, accounts: &Accounts) -> Command {
    let script = if operation.kind == Kind::Optimistic { &READ_AND_OVERWRITE } else { &TRANSFER };
    operation.changes().map(|(_, change)| change).fold(call(script, operation, accounts), Command::integer)
}

/// The payer whose requirement is this call of a transfer's script.
pub(super) fn payer_of(kind: Kind, call: usize) -> Option<usize> {
    call.checked_sub(usize::from(kind == Kind::Optimistic))
}
