# A following backup went on in a place that had lost its label

Status: fixed. Found by a model testing backups.

## How it showed

After its place was emptied it took a new base, and ended with success. `restore` failed.

## Cause

Only its start looked for the label.

## Fix

It looks every ten seconds, and so does every run before it reports success. Without a label it ends with an error.

## Test

`backup::following::it_ends_with_an_error_once_its_place_cannot_be_read`.
