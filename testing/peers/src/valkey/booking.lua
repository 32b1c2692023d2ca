-- KEYS: the fare, the seat, the wallet, the points, the departure's count, the record. ARGV: the id, the record without its fare.
-- Returns the fare, or 0 for a short wallet, or -1 for a taken seat.
local call = redis.call
local fare, holder, balance = unpack(call('MGET', KEYS[1], KEYS[2], KEYS[3]))
if holder then return -1 end
local price = tonumber(fare)
local left = tonumber(balance) - price
if left < 0 then return 0 end
call('MSET', KEYS[2], ARGV[1], KEYS[3], left, KEYS[6], string.sub(fare .. ARGV[2], 1, #ARGV[2]))
call('INCRBY', KEYS[4], math.floor(price / 10))
call('INCR', KEYS[5])
return price
