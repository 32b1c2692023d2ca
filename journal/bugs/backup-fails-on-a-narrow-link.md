# A backup failed on a narrow link, and on a locked bucket

Status: fixed. Found by a model that compared the client with S3's rules, and shown on mocks. Neither fix has run against Amazon.

## How it showed

Four shards with 72 MB shared a link of 0.8 MB/s, which never stalled. The backup failed after 182 s and 145 MB sent. A bucket with Object Lock and a default retention refused every upload.

## Cause

Each request had 60 s in all, and every shard had four uploads of 4 MiB under way. A locked bucket demands a checksum header, and none was sent.

## Fix

A request now ends only after 60 s in which no byte has moved, and all shards together have eight uploads. That alone was not enough in two ways.

- Sockets and proxies can take in a whole upload, after which its progress cannot be seen. So the patience with large uploads doubles after each timeout, up to 8 minutes.
- A node drops a piece that is not taken for two minutes, and shards that queue for uploads would have lost theirs again and again. So a whole piece may wait in the command's memory, compressed, and 32 shards are copied at a time. That is at most 1.4 GiB.

Uploads carry the SHA-256 that the signature needs anyway. `Content-MD5` would suit more stores, but the library cannot sign it.

## Cost

A store that takes requests and never answers now ends a backup after about 15 minutes, and not 3. A cluster of over 32 busy shards is copied at 512 MB/s at most. Eight uploads may not fill a very fast link, which was not measured.

## Test

The tests of `transport` and `s3` in `skein-backup`, and `backup::s3::all_shards_together_have_only_a_few_uploads_under_way` in the cluster tests.
