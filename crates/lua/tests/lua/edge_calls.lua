-- Calls the function that ARGV names with every pair of awkward arguments, and with random longer lists of them.
-- Returns the arguments and results of each call as text.
local library, name = ARGV[1], ARGV[2]
local state = 1
local function random(most)
  state = state * 48271 % 2147483647
  return state % most + 1
end

local values = {0, -1 / math.huge, 1, 2, 3, -1, 0.5, -1.5, 16, 255, 256, 2^31, -2^31 + 1, 2^32, 2^32 + 2, 2^53, 2^63, -2^63,
  2^63 + 2^40, 2^64, 2^65, -2^64, 1e300, 1e-320, 1/0, -1/0, 0/0, true, false, cjson.null,
  '', 'a', '2', ' 3 ', '0x10', '1e1', '1\0', 'nan', 'ab\0c', '\127\r\n', '-ERR  two words\r\n', 'on', 'off\0', 'null',
  '%', '%d', '%s %q', '%5.2f', '%x', '%c', '%g', '.', '(%d)()', '03abcdef', '\2ab1\0cdefghijklmnop',
  '>I4', 'i8', 'L', 'i16', 'I0', 'b', 'f', 'd', 'c2c0', 'c0', 'Bc0', 'sc0', 'dc0', '!2bi3', '!64bi32', 'c2x', '=',
  '[1,2.5,"a",null]', '{"a":1e999}', '-0', 'nan(1)', '0x1p-1074', '\146\1\2\3', '\196\1a', '\129\192\1', '\203\255\248\0\0\0\0\0\0'}
local tables = {
  function() return {} end,
  function() return {3, 1, 2} end,
  function() return {'a', 2.5, {}} end,
  function() return {1, nil, 3} end,
  function() return {[20] = 1} end,
  function() return {[1/0] = 1} end,
  function() return {err = 'E x'} end,
  function() return setmetatable({[2] = 1}, {__index = function() return 7 end}) end,
  function() return function(a) return a end end,
  function() return nil end,
}
local kinds = #values + #tables

local function make(kind)
  if kind <= #values then return values[kind] end
  return tables[kind - #values]()
end

local log, shown = {''}, {}
for kind = 1, kinds do shown[kind] = show(make(kind)) end

local function try(...)
  local arguments, names, count = {}, {}, select('#', ...)
  for i, kind in ipairs({...}) do arguments[i], names[i] = make(kind), shown[kind] end
  -- These would take Redis minutes, or all its memory.
  local size = name == 'rep' and tonumber(arguments[2]) or name == 'insert' and count == 3 and tonumber(arguments[2])
  if size and math.abs(size) > 1000 then return end
  -- Redis overflows on a range of 2^31 or more, and returns a number outside it.
  if name == 'random' and count == 2 and math.abs(tonumber(arguments[1]) or 0) > 2^30 then return end
  local holder = library == 'cjson' and cjson.new() or _G[library]
  local results = {pcall(holder[name], unpack(arguments, 1, count))}
  -- The sandbox's own messages are UTF-8, whatever bytes they quote.
  if not results[1] then results[2] = results[2]:gsub("option '[\128-\255].*", 'option') end
  log[#log + 1] = table.concat(names, ', ') .. ' gives ' .. show(results) .. (library == 'table' and show(arguments[1]) or '')
end

math.randomseed(1)
try()
for a = 1, kinds do
  try(a)
  for b = 1, kinds do try(a, b) end
end
for _ = 1, 1000 do
  try(random(kinds), random(kinds), random(kinds))
  try(random(kinds), random(kinds), random(27), random(27))
end
return table.concat(log, ' ;; ')
