-- Calls library functions with arguments of any kind, among them earlier results. ARGV is the seed.
math.randomseed(ARGV[1])
local random = math.random
local functions = {}
for library, names in pairs({
  _G = 'assert collectgarbage error gcinfo getmetatable ipairs next pairs pcall rawequal rawget rawset select ' ..
    'setmetatable tonumber tostring type unpack xpcall',
  string = 'byte char find format gmatch gsub len lower match rep reverse sub upper',
  table = 'concat foreach foreachi getn insert maxn remove setn sort',
  math = 'floor fmod ldexp max random',
  bit = 'band tohex rol',
  struct = 'pack unpack size',
  cjson = 'decode encode new encode_sparse_array encode_number_precision encode_invalid_numbers encode_max_depth',
  cmsgpack = 'pack unpack unpack_one unpack_limit',
  redis = 'call pcall error_reply status_reply sha1hex log setresp set_repl',
}) do
  for name in names:gmatch('%S+') do functions[#functions + 1] = _G[library][name] end
end

local cyclic, meta = {}, {__mode = 'kv'}
cyclic[1], cyclic.map, cyclic[cyclic] = cyclic, cyclic, cyclic
for _, event in ipairs({'index', 'newindex', 'call', 'tostring', 'lt', 'concat'}) do
  meta['__' .. event] = functions[random(#functions)]
end
local kinds = {
  {0, 1, 2, 3, -1, 0.5, 40, 7997, 2^31 - 1, -2^31, 2^32, 2^63, -2^63, 1/0, 0/0},
  {'', 'a', '1', 'ab\0c', '%', '%s%d%q', '(()', '.', '[', '%f[a]', '%b', '%1', ('()'):rep(32), ('b'):rep(40), '!8i32c0s',
    '{"a":[1,{}]}', '\146\1\129\1\2', 'RAW', '%1\r\n_\r\n_\r\n', '=4\r\ntxt:\r\n', '~1\r\n,nan\r\n', '__index', 'bit'},
  {{}, {3, 1, 2}, {'a', 'b'}, {err = 1}, cyclic, setmetatable({{}, {}}, meta), _G, string, getmetatable(''),
    setmetatable({}, {__metatable = cjson.null, __index = {_G = {}}})},
  functions,
  {true, false, cjson.null},
}
local results = kinds[5]

local function keep(_, result)
  if result ~= nil then results[#results + 1] = result end
end

for _ = 1, 300 do
  local arguments = {}
  for i = 1, 4 do
    local kind = kinds[random(#kinds)]
    arguments[i] = kind[random(#kind)]
  end
  local callee = random(9) == 1 and results[random(#results)] or functions[random(#functions)]
  -- Sometimes nearly as many arguments as a call can have.
  keep(pcall(callee, unpack(arguments, 1, random(50) == 1 and random(7970, 7997) or random(0, 4))))
end
