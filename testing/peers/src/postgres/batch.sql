-- Books many seats, each by itself. Answers, in order: the fare, or 0 for a short wallet, or -1 for a taken seat.
-- Wallets and then points are locked in the order of their riders, so that two batches cannot deadlock.
WITH asked AS MATERIALIZED (
    SELECT one.*,
        (SELECT fare FROM fares WHERE train = one.train) AS fare,
        (SELECT booking FROM seats WHERE train = one.train AND seat = one.seat) IS NOT NULL AS is_taken
    FROM unnest($1::int[], $2::int[], $3::int[], $4::int[], $5::int[], $6::int[], $7::bytea[])
        WITH ORDINALITY AS one (train, id, seat, departure, payer, earner, particulars, place)
    ORDER BY payer
), paid AS (
    UPDATE wallets SET balance = balance - fare FROM asked
    WHERE rider = payer AND NOT is_taken AND balance >= fare
    RETURNING asked.*
), seated AS (
    INSERT INTO seats SELECT train, seat, id FROM paid
), recorded AS (
    INSERT INTO bookings SELECT train, id, substr(fare::text::bytea || particulars, 1, length(particulars)) FROM paid
), counted AS (
    INSERT INTO sold SELECT train, departure, 0, count(*) FROM paid GROUP BY train, departure
    ON CONFLICT (train, departure, part) DO UPDATE SET seats = sold.seats + excluded.seats
), credited AS (
    UPDATE points SET balance = balance + earned
    FROM (SELECT earner, sum(fare / 10) AS earned FROM paid GROUP BY earner ORDER BY earner) AS earners
    WHERE rider = earner
)
SELECT coalesce(paid.fare, -asked.is_taken::int) FROM asked LEFT JOIN paid USING (place) ORDER BY place
