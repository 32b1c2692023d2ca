-- Makes 1,000 random rounds of library calls, and returns the arguments and results of each as text.
-- ARGV is the family of functions and the seed.
math.randomseed(tonumber(ARGV[2]))
local random = math.random

local function pick(choices) return choices[random(#choices)] end

local function text(pieces, most)
  local parts = {}
  for i = 1, random(0, most) do parts[i] = pick(pieces) end
  return table.concat(parts)
end

local log = {''}
local function try(name, f, ...)
  local results = {pcall(f, ...)}
  log[#log + 1] = name .. show({...}) .. ' gives ' .. show(results)
  return results[1] and results[2]
end

local function number()
  return pick({random(-40, 300), random() * 10 ^ random(-20, 25), -random() * 2 ^ random(0, 62),
    pick({1, -1}) * 2 ^ random(0, 62) + random(-1, 1), random(-99, 99) / 8, 10 ^ random(-6, 18)})
end

local function value(depth)
  local kind = random(depth > 2 and 4 or 7)
  if kind == 1 then return pick({true, false, cjson.null}) end
  if kind <= 3 then return number() end
  if kind == 4 then return text({'a', '"', '\\', '/', '\n', '\0', '\127', '\200', ('x'):rep(30)}, 12) end
  local t = {}
  for i = 1, kind == 5 and random(0, 18 - 7 * depth) or random(0, 1) do t[i] = value(depth + 1) end
  if kind > 5 then t[pick({'k', 'name', 2, 5, 12, 1.5, 0})] = value(depth + 1) end
  return t
end

local families = {}

function families.patterns()
  local subject = text({'a', 'a', 'b', 'ab', '1', ' ', '(', ')', ']', '-', '^', '%', '.', 'Z', '\0', '\v', '\200'}, 10)
  local pattern = text({'a', 'b', '.', '.', '*', '+', '-', '?', '^', '$', '(', ')', '()', '(.)', '(a*)', '(.-)', '%',
    '[', ']', '[^', '[a-z]', '[^a]', '[%d-]', '[]]', '%a', '%A', '%d', '%s', '%w', '%p', '%z', '%c', '%x', '%u', '%l',
    '%1', '%2', '%0', '%b()', '%baa', '%b', '%f[%w]', '%f[%z]', '%f', '\0'}, 5)
  try('find', string.find, subject, pattern, pick({1, 1, random(-12, 14)}), random(8) == 1)
  try('match', string.match, subject, pattern, pick({1, 1, random(-12, 14)}))
  try('gsub', string.gsub, subject, pattern, text({'x', '%0', '%1', '%2', '%%', '%'}, 3), pick({99, 99, random(-1, 3)}))
  try('gsub', string.gsub, subject, pattern, {a = 'A', b = false, [1] = 2.5, ab = {}})
  try('gsub', string.gsub, subject, pattern, function(a, b) return b or a ~= 'a' and a end)
  try('gmatch', function(s, p)
    local all = {}
    for a, b in s:gmatch(p) do all[#all + 1] = {a, b} end
    return all
  end, subject, pattern)
end

function families.strings()
  local s = pick({text({'a', 'B', '\0', '\200'}, 6), random(999)})
  for _, name in ipairs({'sub', 'byte', 'rep', 'upper', 'lower', 'reverse'}) do
    try(name, string[name], unpack({s, pick({random(-8, 8), 1.9, '2', 'x'}), random(-8, 8)}, 1, random(0, 3)))
  end
end

function families.tables()
  local t = {}
  for i = 1, random(0, 9) do t[i] = pick({random(5), random(5), random(5), 's'}) end
  for _, name in ipairs({'insert', 'remove', 'concat', 'maxn', 'sort'}) do
    try(name, table[name], unpack({t, random(-2, 11), random(-2, 11), random(0, 11)}, 1, random(0, 4)))
  end
  try('unpack', unpack, t, random(-2, 11), random(-2, 11))
end

function families.numbers()
  local a, b = number(), number()
  try('tostring', tostring, a)
  -- Skein passes these as integers, as Redis 8 does and 7.0 does not.
  local differs = 1 / a == -math.huge or (math.abs(a) >= 1e17 and math.abs(a) <= 2^62)
  if random(20) == 1 and not differs then try('echo', redis.call, 'ECHO', a) end
  for _, name in ipairs({'tobit', 'bnot', 'bswap', 'band', 'bor', 'bxor', 'lshift', 'rshift', 'arshift', 'rol', 'ror'}) do
    try(name, bit[name], a, b)
  end
  try('tohex', bit.tohex, a, random(-10, 10))
end

function families.json()
  try('decode', cjson.decode, try('encode', cjson.encode, value(0)) or '')
  try('decode', cjson.decode, text({'[', ']', '{', '}', ',', ':', '"', '"a"', '{"a":', ' ', '1', '0', '-', '+', '.', 'e',
    'E-2', 'true', 'null', 'fals', 'inf', 'NaN', '0x', 'p', '\\', '\0'}, 6))
  try('decode', cjson.decode, '"' .. text({'a', '\\', 'n', '\\u', '00e9', '\\ud83d', '\\ude00', '\\u0000', '\\/'}, 4) .. '"')
end

function families.msgpack()
  local packed = try('pack', cmsgpack.pack, value(0), value(2))
  try('unpack', cmsgpack.unpack, packed)
  try('unpack', cmsgpack.unpack, packed:sub(1, random(#packed)))
  local bytes = ''
  for _ = 1, random(0, 10) do bytes = bytes .. string.char(pick({0, 1, random(0, 255), random(192, 219)})) end
  try('unpack', cmsgpack.unpack, bytes)
  try('unpack_one', cmsgpack.unpack_one, bytes, random(-1, 4))
  try('unpack_limit', cmsgpack.unpack_limit, bytes, random(0, 3), random(0, 4))
end

function families.struct()
  local format = text({'b', 'B', 'h', 'H', 'l', 'L', 'T', 'i', 'I', 'i3', 'I5', 'f', 'd', 'x', 's', 'c', 'c2', 'Bc0',
    '>', '<', '!', '!4', '!3', ' ', 'q', 'i33'}, 4)
  local function argument() return pick({random(-300, 70000), random(3), random(-99, 99) / 8, -2 ^ 40}) end
  local packed = try('pack', struct.pack, format, argument(), argument(), argument(), argument(), 1, 1, 1, 1)
  try('unpack', struct.unpack, format, packed or 'abcdefgh', pick({1, 1, 1, random(0, 5)}))
  try('size', struct.size, format)
end

for _ = 1, 1000 do families[ARGV[1]]() end
return table.concat(log, ' ;; ')
