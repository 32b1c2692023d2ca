# Subscriptions kept their first user's rights after `AUTH` as another

Status: fixed. Found by a model reading the journal.

## How it showed

In RESP3, a connection could subscribe as one user and log in as another. It went on hearing channels, and names of keys, that the second may not. A pool that lends connections to tenants would leak that way.

## Cause

Rights were checked only at `SUBSCRIBE`. The connection kept a list of former users, but only to close it when one was removed.

## Fix

A connection with subscriptions can log in again only as the same user, as for a new password. The lists of former users are gone.

To end the subscriptions silently would have let the client miss messages without knowing.

## Test

`a_login_lasts_as_long_as_its_subscriptions` in `skein-commands`.

## Cost

A client must unsubscribe, or send `RESET`, before it changes its user. Redis does not ask for that.
