-- KEYS: the train's fare, the seat, the departure's count, the booking's record.
-- ARGV: the wallet, the points, the booking's id, the record without its fare, and perhaps two hot counters.
local call = redis.call
local fare = call('GET', KEYS[1])
call('REQUIRE', KEYS[2], 'ABSENT')
call('REQUIRE', ARGV[1], 'GE', fare)
call('SET', KEYS[2], ARGV[3])
call('ADD', KEYS[3], '1')
call('ADD', ARGV[1], -fare)
call('ADD', ARGV[2], math.floor(fare / 10))
call('SET', KEYS[4], string.sub(fare .. ARGV[4], 1, 200))
if ARGV[5] then
  call('ADD', ARGV[5], '1')
  call('REQUIRE', ARGV[6], 'GE', '1')
  call('ADD', ARGV[6], '-1')
end
return fare
