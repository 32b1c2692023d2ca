//! Books a seat with the `redis` crate, exactly once: cargo run ORDER UNIX_MS

use std::time::Duration;

use redis::{Client, ConnectionLike, FromRedisValue, Pipeline, RedisResult};

/// KEYS: the fare and the seat. ARGV: the wallet, which may be on any shard, and the order.
const BOOK: &str = "
    local fare = redis.call('GET', KEYS[1])
    redis.call('REQUIRE', KEYS[2], 'ABSENT')
    redis.call('REQUIRE', ARGV[1], 'GE', fare)
    redis.call('SET', KEYS[2], ARGV[2])
    redis.call('ADD', ARGV[1], -fare)
    return fare";

/// Runs `commands` as one transaction, and returns all their replies, or else the error that `EXEC` gave.
///
/// Use this instead of `Pipeline::atomic`. That accepts only an array or a null from `EXEC`, and turns `DECLINED` and
/// `REFUSED` into "Invalid response when parsing multi response". A plain pipeline sends the same bytes.
fn exec<T: FromRedisValue>(connection: &mut impl ConnectionLike, commands: &Pipeline) -> RedisResult<T> {
    let mut block = redis::pipe();
    block.cmd("MULTI").ignore();
    commands.cmd_iter().for_each(|command| _ = block.add_command(command.clone()).ignore());
    let (reply,): (RedisResult<T>,) = block.cmd("EXEC").ignore_errors().query(connection)?;
    reply
}

/// `sent` is when the order was placed. It is saved with the order, and is the same in every attempt.
fn book(client: &Client, order: &str, sent: &str, [fare, seat, wallet]: [&str; 3]) -> RedisResult<String> {
    let mut booking = redis::pipe();
    booking.cmd("ONCE").arg(order).arg("SENT").arg(sent);
    booking.cmd("EVAL").arg(BOOK).arg(2).arg(&[fare, seat, wallet, order]);
    loop {
        match client.get_connection().and_then(|mut connection| exec::<((), u64)>(&mut connection, &booking))
        {
            Ok(((), paid)) => return Ok(format!("booked for {paid}")),
            Err(error) if error.code() == Some("DECLINED") => return Ok("declined".into()),
            // It was refused, or may or may not have gone through. ONCE makes it safe to ask again.
            Err(error) if error.code() == Some("REFUSED") || error.is_io_error() => {
                std::thread::sleep(Duration::from_millis(100));
            }
            Err(error) => return Err(error),
        }
    }
}

fn main() -> RedisResult<()> {
    let client = Client::open(std::env::var("SKEIN_URL").unwrap_or("redis://127.0.0.1:6379".into()))?;
    let order = format!("{{night-mail}}:{}", std::env::args().nth(1).expect("give an order"));
    let sent = std::env::args().nth(2).expect("give the time of the order");
    let keys = ["fare:{night-mail}", "seat:{night-mail}:12", "wallet:{ann}"];
    println!("{}", book(&client, &order, &sent, keys)?);
    Ok(())
}
