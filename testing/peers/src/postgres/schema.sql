DROP SCHEMA public CASCADE;
CREATE SCHEMA public;

-- Spare room in each page lets an update stay there, and leave the index alone.
CREATE TABLE fares (train int PRIMARY KEY, fare int NOT NULL) WITH (fillfactor = 70);
CREATE TABLE wallets (rider int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0)) WITH (fillfactor = 70);
CREATE TABLE points (rider int PRIMARY KEY, balance int NOT NULL) WITH (fillfactor = 70);
CREATE TABLE sold (train int, departure int, part int, seats int NOT NULL, PRIMARY KEY (train, departure, part))
    WITH (fillfactor = 70);
CREATE TABLE seats (train int, seat int, booking int NOT NULL, PRIMARY KEY (train, seat));
CREATE TABLE bookings (train int, id int, receipt bytea NOT NULL, PRIMARY KEY (train, id));

-- False if the fare has changed. A taken seat or a short wallet breaks a constraint, which needs no read and so
-- no predicate lock. Rows are locked in one order, with the busiest last.
CREATE FUNCTION book(
    the_train int, id int, seat int, the_departure int, the_part int, payer int, earner int, price int, receipt bytea
) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM fares WHERE train = the_train AND fare = price;
    IF NOT FOUND THEN
        RETURN false;
    END IF;
    INSERT INTO seats VALUES (the_train, seat, id);
    UPDATE wallets SET balance = balance - price WHERE rider = payer;
    UPDATE points SET balance = balance + price / 10 WHERE rider = earner;
    INSERT INTO bookings VALUES (the_train, id, receipt);
    INSERT INTO sold VALUES (the_train, the_departure, the_part, 1)
        ON CONFLICT (train, departure, part) DO UPDATE SET seats = sold.seats + 1;
    RETURN true;
END
$$;
