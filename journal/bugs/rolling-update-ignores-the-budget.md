# A rolling update on Kubernetes could stop a shard

Status: fixed. Found by a model that read the controller's source. No Kubernetes cluster has run the example, before or since.

## Cause

A StatefulSet's rolling update deletes pods, and only evictions heed a disruption budget. With `podManagementPolicy: Parallel` it deletes pod 2 although pod 0 is down, and the shard loses its majority.

Also, the only anti-affinity term was on the zone. Machines without that label are not kept apart, so three replicas could share one.

## Fix

The strategy is `OnDelete`, and `install` evicts the outdated pods. It tries all of them in each pass, because the budget spares only a pod that is down already while one is. A second term is on the host's name.

`OrderedReady` would wait, but never starts a new shard, of which no node is ready alone. `maxUnavailable` in the strategy is on by default only from Kubernetes 1.37.

## Test

`packaging::a_new_image_reaches_pods_only_by_evictions_and_first_the_one_that_is_down` runs `install` against a stand-in for `kubectl`, which has a budget.
