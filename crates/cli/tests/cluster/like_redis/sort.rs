//! `SORT`. Only a whole list has elements of the same alphabetical weight, since Redis leaves their order open elsewhere.

const FIXED: &str = "DEL n set z, RPUSH n 3 1 10 2, SADD set 5 -1.5 3, ZADD z 1 10 2 3 3 2, MSET w1 4 w2 3 w3 x w10 1 v1 7 v3 -2, \
    HSET h1 f 9, HSET h2 f 8 g 1, SORT n BY w*, SORT w1, SORT none, SORT n LIMIT 1, SORT n LIMIT x 1, SORT n BAD, SORT_RO n STORE l1, \
    SORT none STORE l1, EXISTS l1, DEL ties, RPUSH ties c 1 a 2 b, SORT ties BY w* ALPHA, SORT ties BY w* ALPHA DESC";
const TEMPLATES: &str = "SORT n $LIMIT, SORT set DESC $LIMIT, SORT_RO z ALPHA, SORT z BY nosort DESC $LIMIT, SORT n BY # GET v* GET #, \
    SORT n BY v* DESC, SORT n BY w* ALPHA $LIMIT, SORT z BY h*->f GET h*->g GET h*-> GET h* GET v*->f GET fixed, \
    SORT n GET v* $LIMIT STORE $L, LRANGE $L 0 -1, RPUSH $L $E $N, SORT $L, SORT $L ALPHA DESC $LIMIT";

#[test]
fn sort_gets_the_replies_that_redis_gives() {
    super::blocking::compare(FIXED, TEMPLATES);
}
