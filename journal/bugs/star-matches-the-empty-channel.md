# `PUBLISH` on the empty channel counts more subscribers than in Redis

Status: reproduced, and no bug. Found by a model comparing pub/sub with Redis 7.0.

In Redis the patterns `*` and `**` do not match the empty name. In Skein they do, and their subscribers get the message, so the count is true. `SUBSCRIBE ""`, `PSUBSCRIBE ""` and `?` behave alike in both.
To follow Redis would take messages from subscribers that get them in 0.2.0. The manual now names the difference.
