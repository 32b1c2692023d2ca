//! Asking several nodes for one answer, so that those which are gone hold nothing up.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::timeout;

/// The next node is asked too if the earlier ones have not answered by then.
const DELAY: Duration = Duration::from_millis(50);

/// Starts one request after another until one succeeds. It gives up at a final error, or if the last are silent for `patience`,
/// and then returns the latest error.
pub(crate) async fn first_success<T: Send + 'static, E: Send + 'static>(
    requests: Vec<impl Future<Output = Result<T, E>> + Send + 'static>,
    patience: Duration,
    is_final: impl Fn(&E) -> bool,
) -> Result<T, Option<E>> {
    let (mut requests, mut started, mut failure) = (requests.into_iter(), JoinSet::new(), None);
    loop {
        let delay = requests.next().map(|request| started.spawn(request)).map(|_| DELAY);
        match timeout(delay.unwrap_or(patience), started.join_next()).await {
            Ok(Some(Ok(Ok(answer)))) => return Ok(answer),
            Ok(Some(Ok(Err(error)))) if is_final(&error) => return Err(Some(error)),
            Ok(Some(Ok(Err(error)))) => failure = Some(error),
            _ if delay.is_some() => {}
            _ => return Err(failure),
        }
    }
}
