# A key was refused for a doubt that had ended

Status: fixed. A model found it while tracing a failure of the test of a rolling upgrade in CI.

## How it showed

Three clients wrote and read the same keys during rolling restarts on a busy machine. Some requests were refused after only 1 to 6 ms.

## Cause

A leader tells a delegate that a transaction in doubt holds a key, but not that the doubt has ended. The delegate took it to go on. From 350 ms after its start, it refused at once any request that found another in flight for that key.

## Fix

A request is refused early only if a leader has said, since the request arrived, that the doubt has lasted longer than a failover.

## Test

`doubts.rs` in the simulator, with the mutants `EndedDoubtRefuses` and `DoubtIsTakenToGoOn`.

## Cost

During a long doubt, a refusal waits for the key's next probe: up to about 50 ms.
